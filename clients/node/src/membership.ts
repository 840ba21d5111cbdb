import { setTimeout as sleep } from "node:timers/promises";
import type { Brokers } from "./brokers.js";
import { afterUnknownAttempt, hasCode } from "./errors.js";
import type { JoinRequest } from "./generated/keel/v1/JoinRequest.js";
import type { Member } from "./generated/keel/v1/Member.js";
import type { Membership__Output } from "./generated/keel/v1/Membership.js";
import { Keel } from "./methods.js";

const HEARTBEAT_PERIOD_MS = 1000;
/** A member that cannot leave within its session timeout has been expelled anyway. */
const SESSION_TIMEOUT_MS = 10_000;
/** How long an answered call shows that the session lives, from when it was sent. */
const CONFIRMED_FOR_MS = 8000;

/** By both clocks, since the monotonic one stands still while the machine is suspended. */
export type Moment = { monotonicMs: number; wallMs: number };

export const now = (): Moment => ({ monotonicMs: performance.now(), wallMs: Date.now() });
const later = (a: Moment, b: Moment) => (a.monotonicMs > b.monotonicMs ? a : b);
const ageMs = (at: Moment) => Math.max(performance.now() - at.monotonicMs, Date.now() - at.wallMs);

type MemberAndToken = Pick<Membership__Output, "member" | "token">;

/** A consumer's place in its group: the member's id, its token and its heartbeats. */
export class Membership {
  readonly #brokers: Brokers;
  readonly #join: JoinRequest;
  readonly #left = new AbortController();
  #current?: MemberAndToken;
  #heartbeatsEnd = 0;
  #confirmed: Moment = { monotonicMs: -Infinity, wallMs: 0 };

  constructor(brokers: Brokers, join: JoinRequest) {
    this.#brokers = brokers;
    this.#join = join;
    void this.#sendHeartbeats();
  }

  /** Aborted once the consumer has begun to leave. */
  get left(): AbortSignal {
    return this.#left.signal;
  }

  /** Joins, unless it is a member, and sends heartbeats for so long from then. */
  async keepFor(durationMs: number): Promise<void> {
    this.#current ??= await this.#brokers.call(Keel.Join, this.#join, this.left);
    this.#join.again = true;
    this.endHeartbeatsIn(durationMs);
  }

  endHeartbeatsIn(durationMs: number): void {
    this.#heartbeatsEnd = performance.now() + durationMs;
  }

  /** Rejects unless the session lives. A call that was sent at `sent` has been answered. */
  async confirm(sent: Moment): Promise<void> {
    if (ageMs(later(sent, this.#confirmed)) >= CONFIRMED_FOR_MS) {
      await this.#heartbeat(this.#current!.member!);
    }
  }

  /** The coordinator no longer knows the member, so {@link keepFor} must join again. */
  forget(): void {
    this.#current = undefined;
  }

  /** Calls `send` with the token, and again with a new one whenever that is stale. */
  async withToken<T>(send: (identity: MemberAndToken) => Promise<T>): Promise<T> {
    for (let first = true; ; first = false) {
      const { member, token } = this.#current!;
      try {
        return await send({ member, token });
      } catch (error) {
        if (!hasCode(error, "STALE_TERM", "STALE_GENERATION")) {
          throw first ? error : afterUnknownAttempt(error);
        }
      }
      try {
        this.#current = await this.#brokers.call(Keel.Heartbeat, member!, this.left);
      } catch (error) {
        // If the member is gone, only the call itself can say whether a copy took effect.
        if (!hasCode(error, "UNKNOWN_MEMBER")) {
          throw afterUnknownAttempt(error);
        }
      }
    }
  }

  async leave(): Promise<void> {
    const member = this.left.aborted ? undefined : this.#current?.member;
    this.#left.abort();
    if (member) {
      const expelled = AbortSignal.timeout(SESSION_TIMEOUT_MS);
      await this.#brokers.call(Keel.Leave, member, expelled).catch(() => {});
    }
  }

  async #heartbeat(member: Member): Promise<void> {
    const sent = now();
    await this.#brokers.call(Keel.Heartbeat, member, this.left);
    this.#confirmed = later(this.#confirmed, sent);
  }

  async #sendHeartbeats(): Promise<void> {
    while (!this.left.aborted) {
      const member = this.#current?.member;
      if (member && performance.now() < this.#heartbeatsEnd) {
        try {
          await this.#heartbeat(member);
        } catch (error) {
          // The next poll or commit meets any lasting failure.
          if (hasCode(error, "UNAUTHENTICATED")) {
            return;
          }
        }
      }
      await sleep(HEARTBEAT_PERIOD_MS, undefined, { ref: false });
    }
  }
}
