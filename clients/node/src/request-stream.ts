import type { Brokers } from "./brokers.js";
import { Call, type Method } from "./call.js";

/**
 * Sends one request at a time on a call that it keeps open, so that the broker keeps its routes and
 * what it has read ahead. After a failure it sends the request again on a new call.
 */
export class RequestStream<Request, Response> {
  readonly #brokers: Brokers;
  readonly #method: Method<Request, Response>;
  #call?: Call<Request, Response>;

  constructor(brokers: Brokers, method: Method<Request, Response>) {
    this.#brokers = brokers;
    this.#method = method;
  }

  exchange(request: Request, waitMs = 0, stop?: AbortSignal): Promise<Response> {
    return this.#brokers.retry(async (channel) => {
      if (this.#call?.channel !== channel) {
        this.endCall();
        this.#call = new Call(channel, this.#method);
      }
      try {
        this.#call.send(request, false);
        return await this.#call.next(waitMs);
      } catch (error) {
        this.endCall();
        throw error;
      }
    }, stop);
  }

  /** The next request opens another. */
  endCall(): void {
    this.#call?.cancel();
    this.#call = undefined;
  }
}
