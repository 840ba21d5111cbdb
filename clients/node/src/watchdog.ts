import { setTimeout as sleep } from "node:timers/promises";
import { type Client as Channel, status } from "@grpc/grpc-js";

const PERIOD_MS = 250;
/** For a health check on the connection that is in use. */
const CHECK_TIMEOUT_MS = 300;
/** A broker is given up if it takes this much longer than another to answer a new connection. */
const RACE_MARGIN_MS = 400;
const RACE_TIMEOUT_MS = 3000;
const RIVALS = 2;
const NOT_SERVING = Buffer.from([8, 2]);
const NO_ANSWER = [status.UNAVAILABLE, status.DEADLINE_EXCEEDED, status.CANCELLED];

interface Wait {
  channel: Channel;
  since: number;
  cancel(): void;
}

/**
 * Cancels the calls that wait for a broker which is frozen or cut off. Silence alone may mean a
 * slow link. So a silent broker races others for an answer on a new connection, and is given up
 * only if it loses clearly: a slow link slows them all alike.
 */
export class Watchdog {
  readonly #count: number;
  readonly #brokerOf: (channel: Channel) => number;
  readonly #dial: (broker: number) => Channel;
  readonly #onBetter: (loser: number, winner: number) => void;
  readonly #waits = new Set<Wait>();
  #running = false;

  /** @param dial opens a new channel to a broker */
  constructor(
    count: number,
    brokerOf: (channel: Channel) => number,
    dial: (broker: number) => Channel,
    onBetter: (loser: number, winner: number) => void,
  ) {
    this.#count = count;
    this.#brokerOf = brokerOf;
    this.#dial = dial;
    this.#onBetter = onBetter;
  }

  /** `cancel` must settle the answer. */
  watch<T>(channel: Channel, answer: Promise<T>, cancel: () => void): Promise<T> {
    const wait = { channel, since: performance.now(), cancel };
    this.#waits.add(wait);
    if (!this.#running && this.#count > 1) {
      void this.#run();
    }
    return answer.finally(() => this.#waits.delete(wait));
  }

  async #run(): Promise<void> {
    for (this.#running = true; this.#waits.size > 0;) {
      await sleep(PERIOD_MS, undefined, { ref: false });
      const late = [...this.#waits].filter((wait) => wait.since < performance.now() - PERIOD_MS);
      for (const channel of new Set(late.map((wait) => wait.channel))) {
        if (!(await isServing(channel, CHECK_TIMEOUT_MS)) && this.#waits.size > 0) {
          await this.#race(this.#brokerOf(channel));
        }
      }
    }
    this.#running = false;
  }

  async #race(suspect: number): Promise<void> {
    const count = this.#count;
    const brokers = Array.from({ length: Math.min(count, 1 + RIVALS) }, (_, i) => (suspect + i) % count);
    const channels = brokers.map(this.#dial);
    const winner = brokers[await winnerAmong(channels)];
    channels.forEach((channel) => channel.close());
    if (winner === suspect) {
      await sleep(2 * PERIOD_MS, undefined, { ref: false });
    } else {
      this.#onBetter(suspect, winner);
      [...this.#waits]
        .filter((wait) => this.#brokerOf(wait.channel) === suspect)
        .forEach((wait) => wait.cancel());
    }
  }
}

/** The first channel is the suspect's, which wins unless another serves and it does not in time. */
function winnerAmong(channels: Channel[]): Promise<number> {
  const began = performance.now();
  const [suspect, ...rivals] = channels.map((channel) => isServing(channel, RACE_TIMEOUT_MS));
  const firstRival = Promise.any(
    rivals.map(async (serving, i) => ((await serving) ? i + 1 : Promise.reject())),
  ).catch(() => 0);
  const outrun = firstRival.then((rival) =>
    sleep(RACE_MARGIN_MS + 2 * (performance.now() - began), rival, { ref: false }),
  );
  return Promise.race([suspect.then((serving) => (serving ? 0 : firstRival)), outrun]);
}

function isServing(channel: Channel, timeoutMs: number): Promise<boolean> {
  const asIs = (bytes: Buffer) => bytes;
  return new Promise<boolean>((resolve) =>
    channel.makeUnaryRequest(
      "/grpc.health.v1.Health/Check",
      asIs,
      asIs,
      Buffer.alloc(0),
      { deadline: Date.now() + timeoutMs },
      (error, answer) =>
        resolve(error ? !NO_ANSWER.includes(error.code) : !NOT_SERVING.equals(answer!)),
    ),
  ).catch(() => false); // The channel has been closed.
}
