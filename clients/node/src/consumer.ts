import { setTimeout as sleep } from "node:timers/promises";
import type { Brokers } from "./brokers.js";
import { hasCode, KeelError, KEYS_LOST } from "./errors.js";
import { type Membership, now } from "./membership.js";
import { Keel } from "./methods.js";
import { type Batch, batchOf, DEFAULT_PAGE_RECORDS } from "./records.js";
import { RequestStream } from "./request-stream.js";
import { requireNumbers, type Start } from "./settings.js";

/** How long a poll waits when only a commit can let it go on. */
const COMMIT_PAUSE_MS = 50;

export interface ConsumerOptions {
  /** As in `read`. It counts only for topics that are new to the group. */
  start?: Start;
  /** As in `read`. */
  skipExpired?: boolean;
  /** A member that does not poll for so long loses its keys. The default is five minutes. */
  maxPollIntervalMs?: number;
  /** Ends a `for await` loop after the batch in hand, which can still be committed. */
  signal?: AbortSignal;
}

export interface PollOptions {
  /** The default is 500. */
  maxRecords?: number;
  /** The default is 1,000. */
  waitMs?: number;
}

/**
 * One member of a group. Iterate or poll, handle the records, and commit. It sends heartbeats,
 * follows the coordinator through failovers, and in a rebalance releases keys once their records
 * are committed. It never commits by itself.
 */
export class Consumer implements AsyncIterable<Batch> {
  readonly #brokers: Brokers;
  readonly #membership: Membership;
  readonly #options: ConsumerOptions & { maxPollIntervalMs: number };
  readonly #stream;
  readonly #onClose: () => void;
  #cursor = "";
  #uncommitted = false;
  #revoking = false;
  #busy = false;
  #undecidedCommit?: KeelError;
  /** The cursor of the first commit that was rejected since the last that succeeded. */
  #maybeCommitted?: string;

  /** @internal */
  constructor(
    brokers: Brokers,
    membership: Membership,
    options: ConsumerOptions & { maxPollIntervalMs: number },
    onClose: () => void,
  ) {
    this.#brokers = brokers;
    this.#membership = membership;
    this.#options = options;
    this.#stream = new RequestStream(brokers, Keel.Consume);
    this.#onClose = onClose;
  }

  /**
   * Gives records as soon as there are any, or none after `waitMs`. It also gives none, early, when
   * the member must commit before it can go on.
   */
  poll({ maxRecords = 500, waitMs = 1000 }: PollOptions = {}): Promise<Batch> {
    const ended = () => this.#membership.endHeartbeatsIn(this.#options.maxPollIntervalMs);
    return this.#exclusively(() => this.#poll(maxRecords, waitMs).finally(ended));
  }

  /**
   * Commits all records polled since the last commit. True means that no other member's commit
   * covers them. False means that the member has lost its keys, and the records will be delivered
   * again. It rejects if it cannot tell, and may then be called again.
   */
  commit(): Promise<boolean> {
    return this.#exclusively(() => this.#commit());
  }

  /** Leaves the group, so that others get its keys at once. Commit first. */
  async close(): Promise<void> {
    const left = this.#membership.leave();
    this.#stream.endCall();
    await left;
    this.#onClose();
  }

  /**
   * A batch is empty only if earlier records await a commit. Leaving the loop closes the consumer,
   * so no later commit can cover a batch whose handling threw.
   */
  async *[Symbol.asyncIterator](): AsyncGenerator<Batch, void> {
    try {
      while (!this.#options.signal?.aborted) {
        const batch = await this.poll();
        if (this.#uncommitted) {
          yield batch;
        }
      }
    } catch (error) {
      if (!hasCode(error, "CLOSED")) {
        throw error;
      }
    } finally {
      await this.close();
    }
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  /** A commit that overlapped a poll could cover records that the application has not seen. */
  async #exclusively<T>(operation: () => Promise<T>): Promise<T> {
    if (this.#busy) {
      throw new Error("Await each poll and commit before the next.");
    }
    this.#busy = true;
    return operation().finally(() => (this.#busy = false));
  }

  async #poll(maxRecords: number, waitMs: number): Promise<Batch> {
    this.#undecidedCommit = undefined;
    requireNumbers({ maxRecords, waitMs }, 2 ** 31 - 1);
    const { skipExpired, maxPollIntervalMs } = this.#options;
    const request = { cursor: this.#cursor, waitMs, skipExpired, headerListOnly: true };
    await this.#membership.keepFor(waitMs + maxPollIntervalMs);
    let delivery;
    try {
      const began = now();
      const most = maxRecords || DEFAULT_PAGE_RECORDS;
      delivery = await this.#membership.withToken((identity) =>
        this.#stream.exchange(
          (pace) => ({ ...identity, ...request, maxRecords: pace.limit(most) }),
          waitMs,
          this.#membership.left,
        ),
      );
      if (delivery.records.length > 0) {
        // The delivery may have waited for a frozen process, while its keys passed on.
        await this.#membership.confirm(began);
      }
    } catch (error) {
      this.#stream.endCall(); // Or a fetch with no cursor would go on after a dropped delivery.
      if (!hasCode(error, ...KEYS_LOST)) {
        throw error;
      } else if (this.#uncommitted) {
        await sleep(COMMIT_PAUSE_MS);
        return batchOf({ records: [], cursor: this.#cursor });
      }
      this.#restart(error);
      return this.#poll(maxRecords, waitMs);
    }
    this.#cursor = delivery.cursor;
    this.#revoking = delivery.revoking;
    this.#uncommitted ||= delivery.records.length > 0;
    if (this.#revoking && !this.#uncommitted) {
      await this.#commit();
    } else if (this.#revoking && delivery.records.length === 0) {
      await sleep(COMMIT_PAUSE_MS);
    }
    return batchOf(delivery);
  }

  async #commit(): Promise<boolean> {
    if (this.#undecidedCommit) {
      throw this.#undecidedCommit;
    }
    const hadRecords = this.#uncommitted;
    if (!hadRecords && !this.#revoking) {
      return true;
    }
    const request = { cursor: this.#cursor, release: this.#revoking };
    try {
      await this.#membership.withToken((identity) =>
        this.#brokers.call(Keel.Commit, { ...identity, ...request }, this.#membership.left),
      );
    } catch (error) {
      if (!hasCode(error, ...KEYS_LOST)) {
        if (!(error instanceof KeelError) || error.outcome === "unknown") {
          this.#maybeCommitted ??= request.cursor;
        }
        throw error;
      }
      // A refusal speaks only of this cursor.
      const earlier = this.#maybeCommitted ?? request.cursor;
      this.#restart(error);
      if (hadRecords && (error.outcome === "unknown" || earlier !== request.cursor)) {
        // The cursor is gone, so a retry would find nothing to commit, and succeed.
        this.#undecidedCommit = new KeelError(error.code, "unknown", error.message);
        throw this.#undecidedCommit;
      }
      return !hadRecords;
    }
    this.#maybeCommitted = undefined;
    this.#uncommitted = this.#revoking = false;
    return true;
  }

  #restart(error: KeelError): void {
    this.#cursor = "";
    this.#maybeCommitted = undefined;
    this.#uncommitted = this.#revoking = false;
    if (error.code === "UNKNOWN_MEMBER") {
      this.#membership.forget();
    }
  }
}
