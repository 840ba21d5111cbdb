import { randomUUID } from "node:crypto";
import { setImmediate as nextTurn } from "node:timers/promises";
import type { Brokers } from "./brokers.js";
import { afterUnknownAttempt, KeelError } from "./errors.js";
import type { Topic__Output } from "./generated/keel/v1/Topic.js";
import { Admin, Keel } from "./methods.js";
import { headerBytesOf, messageOf, type NewHeaders, type RecordMessage, type SendOptions } from "./new-record.js";
import { plainRecord } from "./old-brokers.js";
import { RequestStream } from "./request-stream.js";

const MAX_RECORD_BYTES = 8 << 20;
const BATCH_BYTES = 2 << 20;
const BUFFER_BYTES = 64 << 20;
/** About what a waiting record takes beyond its own bytes. */
const OVERHEAD_BYTES = 100;
/** An open call keeps the process alive, and counts against the broker's limit. */
const IDLE_CALL_MS = 1000;

interface PendingRecord {
  record: RecordMessage;
  bytes: number;
  resolve(id: string | undefined): void;
  reject(error: unknown): void;
}

interface PendingBatch {
  records: PendingRecord[];
  bytes: number;
}

/**
 * Publishes to one topic. It batches by itself, and retries through the failures of brokers without
 * storing anything twice. Records of one key keep the order in which they were sent.
 */
export class Producer {
  readonly #brokers: Brokers;
  readonly #stream;
  readonly #topic: string;
  readonly #name = randomUUID();
  readonly #onClose: () => void;
  /** Its id is quoted in each request, so that a topic that was made again takes no resend. */
  #described?: Topic__Output;
  #sequence = 0;
  #bufferedBytes = 0;
  #closed = false;
  #idleTimer?: NodeJS.Timeout;
  /** The last batch, until it is sent. */
  #filling?: PendingBatch;
  /** For each batch that is not finished, oldest first. These never reject. */
  readonly #completions: Promise<void>[] = [];

  /** @internal */
  constructor(brokers: Brokers, topic: string, onClose: () => void) {
    this.#brokers = brokers;
    this.#stream = new RequestStream(brokers, Keel.Produce);
    this.#topic = topic;
    this.#onClose = onClose;
  }

  /**
   * Resolves once a majority of replicas has flushed the record. It gives the record's id, or
   * undefined if a resend found that an earlier attempt had stored the record. With 64 MiB
   * unacknowledged it rejects with OVERLOADED, so a fast sender awaits {@link ready}.
   * A null value makes a tombstone.
   */
  send(
    key: string | Uint8Array,
    value: string | Uint8Array | null,
    headers: NewHeaders = [],
    options?: SendOptions,
  ): Promise<string | undefined> {
    return new Promise((resolve, reject) => {
      const record = messageOf(key, value, headers, options);
      const payloadBytes = record.key.length + (record.value?.length ?? 0);
      const bytes = OVERHEAD_BYTES + payloadBytes + headerBytesOf(record);
      if (this.#closed) {
        throw new KeelError("CLOSED", "refused", "The producer is closed.");
      } else if (payloadBytes > MAX_RECORD_BYTES || bytes > MAX_RECORD_BYTES + (512 << 10)) {
        throw new KeelError("TOO_LARGE", "refused", "No cluster takes a record of over 8 MiB.");
      } else if (this.#bufferedBytes >= BUFFER_BYTES) {
        throw new KeelError("OVERLOADED", "refused", "The buffer is full: await ready().");
      }
      const batch = this.#batchWithRoomFor(bytes);
      batch.records.push({ record, bytes, resolve, reject });
      batch.bytes += bytes;
      this.#bufferedBytes += bytes;
    });
  }

  /** Resolves once at least half of the buffer is free. */
  async ready(): Promise<void> {
    while (this.#bufferedBytes > BUFFER_BYTES / 2) {
      await this.#completions[0];
    }
  }

  /** Resolves once every record sent so far has succeeded or failed. Their promises say which. */
  async flush(): Promise<void> {
    await this.#completions.at(-1);
  }

  /** Takes no more records, and flushes. */
  async close(): Promise<void> {
    this.#closed = true;
    await this.flush();
    this.#stream.endCall();
    this.#onClose();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  #batchWithRoomFor(bytes: number): PendingBatch {
    if (!this.#filling || this.#filling.bytes + bytes > BATCH_BYTES) {
      this.#filling = { records: [], bytes: 0 };
      this.#completions.push(this.#publishAfter(this.#completions.at(-1), this.#filling));
    }
    return this.#filling;
  }

  /** One batch is in flight at a time, so a resend never overtakes or follows a later batch. */
  async #publishAfter(previous: Promise<void> | undefined, batch: PendingBatch): Promise<void> {
    await (previous ?? nextTurn());
    if (this.#filling === batch) {
      this.#filling = undefined;
    }
    clearTimeout(this.#idleTimer);
    await this.#publish(batch.records);
    this.#idleTimer = setTimeout(() => this.#stream.endCall(), IDLE_CALL_MS).unref();
    this.#bufferedBytes -= batch.bytes;
    void this.#completions.shift();
  }

  /** An attempt may take only the batch's first part. Each record keeps its number. */
  async #publish(batch: PendingRecord[]): Promise<void> {
    let idIsOld = this.#described !== undefined;
    let conflict = false;
    let most = batch.length;
    // How many of the remaining records an earlier attempt has carried, and so may have stored.
    for (let offered = 0; batch.length > 0;) {
      const offeredBefore = offered;
      const head = { topic: this.#topic, producer: this.#name, sequence: this.#sequence };
      let part = batch;
      try {
        this.#described ??= await this.#brokers.call(Admin.DescribeTopic, { name: this.#topic });
        const { id: topicId, wholeRecords } = this.#described;
        const { ids } = await this.#stream.exchange((pace) => {
          part = firstPartOf(batch.slice(0, most), pace.limit(BATCH_BYTES));
          const records = part.map(({ record }) => (wholeRecords ? record : plainRecord(record)));
          offered = Math.max(offered, part.length);
          return { ...head, topicId, records };
        });
        part.forEach((pending, i) => pending.resolve(ids[i] || undefined));
      } catch (error) {
        this.#stream.endCall();
        if (error instanceof KeelError) {
          offered = error.outcome === "refused" ? offeredBefore : offered;
          if (error.code === "CONFLICT" || error.code === "UNSUPPORTED") {
            // The topic may have been made again, or its brokers upgraded.
            // Only what was never stored may follow it.
            conflict = true;
            if (idIsOld && offered === 0) {
              [this.#described, idIsOld] = [undefined, false];
              continue;
            }
          }
          if ((error.code === "TOO_LARGE" || error.code === "UNSUPPORTED") && part.length > 1) {
            most = part.length >> 1; // This finds the record at fault, and spares the others.
            continue;
          } else if (error.transient) {
            part = batch; // Or each part would take a whole timeout to fail.
          }
        }
        part.forEach((pending) => pending.reject(offered > 0 ? afterUnknownAttempt(error) : error));
      }
      // A failed part may have been stored, so its numbers are never used again.
      this.#sequence += part.length;
      batch = batch.slice(part.length);
      offered = Math.max(0, offered - part.length);
      most = Math.min(2 * most, batch.length);
    }
    if (conflict) {
      this.#described = undefined;
    }
  }
}

function firstPartOf(batch: PendingRecord[], bytes: number): PendingRecord[] {
  const end = batch.findIndex((pending, i) => (bytes -= pending.bytes) < 0 && i > 0);
  return end < 0 ? batch : batch.slice(0, end);
}
