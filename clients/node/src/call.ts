import type { Client as Channel, ClientDuplexStream, ServiceError } from "@grpc/grpc-js";
import { KeelError, NoAnswer, type Outcome } from "./errors.js";
import type { Watchdog } from "./watchdog.js";

/** A broker answers within 10 s beyond any wait, and allows 30 s for a message's transfer. */
const ANSWER_TIMEOUT_MS = 40_000;

export interface Method<Request, Response> {
  path: string;
  requestSerialize: (request: Request) => Buffer;
  responseDeserialize: (bytes: Buffer) => Response;
}

/** One gRPC call to one broker. On the wire, every kind of call is a bidirectional stream. */
export class Call<Request, Response> {
  readonly #stream: ClientDuplexStream<Buffer, Response>;
  readonly #responses: AsyncIterator<Response>;
  readonly #method: Method<Request, Response>;
  readonly #watchdog: Watchdog;

  constructor(
    readonly channel: Channel,
    method: Method<Request, Response>,
    watchdog: Watchdog,
  ) {
    this.#method = method;
    this.#watchdog = watchdog;
    const asIs = (bytes: Buffer) => bytes;
    this.#stream = channel.makeBidiStreamRequest(method.path, asIs, method.responseDeserialize);
    // `next` reports a failure. Without a listener, one that nobody waits for would end the process.
    this.#stream.on("error", () => {});
    this.#responses = this.#stream[Symbol.asyncIterator]();
  }

  /** Serializes here, so that a bad argument is thrown as it is, and not retried. */
  send(request: Request, last: boolean): void {
    try {
      this.#stream.write(this.#method.requestSerialize(request));
    } catch (error) {
      this.cancel();
      throw error;
    }
    if (last) {
      this.#stream.end();
    }
  }

  async next(waitMs = 0): Promise<Response> {
    const timeout = setTimeout(() => this.cancel(), waitMs + ANSWER_TIMEOUT_MS);
    const response = await this.#watchdog
      .watch(this.channel, this.#responses.next(), () => this.cancel())
      .catch((error: ServiceError) => Promise.reject(keelErrorOf(error)))
      .finally(() => clearTimeout(timeout));
    if (response.done) {
      throw new KeelError("UNAVAILABLE", "unknown", "The broker ended the call.");
    }
    return response.value;
  }

  cancel(): void {
    this.#stream.cancel();
  }
}

function keelErrorOf({ metadata, details }: ServiceError): KeelError {
  const [code] = metadata?.get("keel-code") ?? [];
  return code
    ? new KeelError(String(code), metadata.get("keel-outcome")[0] as Outcome, details)
    : new NoAnswer(details);
}
