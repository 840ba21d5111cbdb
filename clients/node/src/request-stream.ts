import type { Client as Channel } from "@grpc/grpc-js";
import type { Brokers } from "./brokers.js";
import type { Call, Method } from "./call.js";
import { Pace } from "./pace.js";

/**
 * Sends one request at a time on a call that it keeps open, so that the broker keeps its routes and
 * what it has read ahead. After a failure it sends the request again on a new call.
 */
export class RequestStream<Request, Response> {
  readonly #brokers: Brokers;
  readonly #method: Method<Request, Response>;
  readonly #pace = new Pace();
  #call?: Call<Request, Response>;

  constructor(brokers: Brokers, method: Method<Request, Response>) {
    this.#brokers = brokers;
    this.#method = method;
  }

  /** Each attempt asks `request` for a message that suits the pace. */
  exchange(request: (pace: Pace) => Request, waitMs = 0, stop?: AbortSignal): Promise<Response> {
    const attempt = async (channel: Channel) => {
      const message = request(this.#pace);
      if (this.#call?.channel !== channel) {
        this.endCall();
        this.#call = this.#brokers.open(channel, this.#method);
      }
      try {
        this.#call.send(message, false);
        return await this.#pace.transfer(this.#call.next(waitMs), waitMs);
      } catch (error) {
        this.endCall();
        throw error;
      }
    };
    return this.#brokers.retry(attempt, stop, this.#pace);
  }

  /** The next request opens another. */
  endCall(): void {
    this.#call?.cancel();
    this.#call = undefined;
  }
}
