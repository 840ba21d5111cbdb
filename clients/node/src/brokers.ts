import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Client as Channel, connectivityState } from "@grpc/grpc-js";
import { authorization, trust } from "./access.js";
import { Call, type Method } from "./call.js";
import { afterUnknownAttempt, KeelError, type Outcome } from "./errors.js";
import type { Pace } from "./pace.js";
import { Watchdog } from "./watchdog.js";

/** A frozen broker accepts a connection, and never completes the HTTP/2 handshake. */
const CONNECT_TIMEOUT_MS = 3000;

const CHANNEL_OPTIONS = {
  "grpc.max_receive_message_length": 32 << 20,
  "grpc.max_reconnect_backoff_ms": 1000,
  "grpc.use_local_subchannel_pool": 1,
  // Pings end the calls on a dead connection, well within a member's session.
  "grpc.keepalive_time_ms": 2000,
  "grpc.keepalive_timeout_ms": 3000,
  // A ping's answer waits behind this much of a page, which must cross a slow link in that time.
  "grpc-node.flow_control_window": 128 << 10,
};

/** For a stream whose link has been slow. No ping overtakes a message, which may take 30 s. */
const PATIENT = { "grpc.keepalive_timeout_ms": 30_000 };

/** Sends all calls to one broker, and moves to the next when that one fails. */
export class Brokers {
  readonly #channels: Channel[];
  readonly #patientChannels: Channel[];
  readonly #watchdog: Watchdog;
  readonly #timeoutMs: number;
  #current: number;
  #closed = false;

  constructor(addresses: string[], timeoutMs: number, tlsCa?: string, token?: string) {
    const options = { ...CHANNEL_OPTIONS, interceptors: authorization(token) };
    const security = trust(tlsCa);
    const dial = (broker: number, further = {}) =>
      new Channel(addresses[broker], security, { ...options, ...further });
    this.#channels = addresses.map((_, broker) => dial(broker));
    this.#patientChannels = addresses.map((_, broker) => dial(broker, PATIENT));
    this.#watchdog = new Watchdog(
      addresses.length,
      (channel) => this.#brokerOf(channel),
      dial,
      (from, to) => this.#move(from, to),
    );
    this.#current = randomInt(addresses.length);
    this.#timeoutMs = timeoutMs;
  }

  get closed(): boolean {
    return this.#closed;
  }

  open<Request, Response>(channel: Channel, method: Method<Request, Response>) {
    return new Call(channel, method, this.#watchdog);
  }

  /** Gives the one response to a request. */
  call<Request, Response>(
    method: Method<Request, Response>,
    request: Request,
    stop?: AbortSignal,
  ): Promise<Response> {
    return this.retry((channel) => {
      const call = this.open(channel, method);
      call.send(request, true);
      return call.next();
    }, stop);
  }

  /** Calls `attempt` with a connected channel, until it meets no transient failure. */
  async retry<T>(
    attempt: (channel: Channel) => Promise<T>,
    stop?: AbortSignal,
    pace?: Pace,
  ): Promise<T> {
    const deadline = performance.now() + this.#timeoutMs;
    const stopped = () => this.#closed || stop?.aborted;
    let outcome: Outcome = "refused";
    for (let pauseMs = 10; !stopped(); pauseMs = Math.min(2 * pauseMs, 500)) {
      const channel = (pace?.isSlowed ? this.#patientChannels : this.#channels)[this.#current];
      try {
        await this.#connect(channel);
        if (!stopped()) {
          return await attempt(channel);
        }
      } catch (error) {
        if (!(error instanceof KeelError && error.transient) || performance.now() > deadline) {
          throw outcome === "unknown" ? afterUnknownAttempt(error) : error;
        }
        outcome = error.outcome === "unknown" ? "unknown" : outcome;
        if (!stopped()) {
          this.moveOnFrom(channel);
        }
        await sleep(Math.random() * pauseMs);
      }
    }
    throw new KeelError("CLOSED", outcome, "The client or the consumer is closed.");
  }

  moveOnFrom(channel: Channel): void {
    const failed = this.#brokerOf(channel);
    this.#move(failed, (failed + 1) % this.#channels.length);
  }

  close(): void {
    this.#closed = true;
    [...this.#channels, ...this.#patientChannels].forEach((channel) => channel.close());
  }

  #brokerOf(channel: Channel): number {
    return Math.max(this.#channels.indexOf(channel), this.#patientChannels.indexOf(channel));
  }

  #move(failed: number, to: number): void {
    if (this.#current === failed) {
      this.#current = to;
    }
  }

  async #connect(client: Channel): Promise<void> {
    const { READY, IDLE, CONNECTING, TRANSIENT_FAILURE } = connectivityState;
    const channel = client.getChannel();
    let deadline = Date.now() + CONNECT_TIMEOUT_MS;
    for (let state; (state = channel.getConnectivityState(true)) !== READY;) {
      if ((state !== IDLE && state !== CONNECTING) || Date.now() >= deadline) {
        const cause = state === TRANSIENT_FAILURE ? await whyNotConnected(client) : "";
        const message = `No broker's gRPC port answers at ${channel.getTarget()}. ${cause}`.trim();
        throw new KeelError("UNAVAILABLE", "refused", message);
      }
      let wake = () => {};
      const changed = new Promise<void>((resolve) => (wake = resolve));
      channel.watchConnectivityState(state, deadline, () => wake());
      await this.#watchdog.watch(client, changed, () => {
        deadline = 0;
        wake();
      });
    }
  }
}

/** gRPC tells only a call why its channel failed, such as for a certificate that is not trusted. */
function whyNotConnected(client: Channel): Promise<string> {
  const empty = (): Buffer => Buffer.alloc(0);
  const options = { deadline: Date.now() + 100 };
  return new Promise((resolve) =>
    client.makeUnaryRequest("/grpc.health.v1.Health/Check", empty, empty, {}, options, (error) =>
      resolve(error?.details ?? ""),
    ),
  );
}
