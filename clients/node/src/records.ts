import { isUtf8 } from "node:buffer";
import type { Page__Output } from "./generated/keel/v1/Page.js";
import type { Record__Output } from "./generated/keel/v1/Record.js";

/** One of a record's headers. Several may have one name. */
export interface Header {
  readonly name: string;
  readonly value: Buffer | null;
}

/** A record that has been read. */
export interface KeelRecord {
  readonly topic: string;
  /** The same for every reader, for ever. Store it with the record's effect to drop redeliveries. */
  readonly id: string;
  /** When the record was appended, in milliseconds since 1970. */
  readonly timestampMs: number;
  readonly key: Buffer;
  readonly value: Buffer;
  /** The last value of each name. A name is left out if that value is null, or is not UTF-8. */
  readonly headers: Readonly<Record<string, string>>;
  /** Every header, in the order sent. */
  readonly headerList: readonly Header[];
  /** Whether the value is null, as opposed to empty. `value` is then empty. */
  readonly tombstone: boolean;
  /** The producer's own time in milliseconds since 1970, if it gave one. */
  readonly eventTime?: number;
}

/** An array of records, and the `cursor` that points just after them. */
export type Batch = KeelRecord[] & { readonly cursor: string };

/** @internal */
export const DEFAULT_PAGE_RECORDS = 500;

/** @internal */
export function batchOf({ records, cursor }: Page__Output): Batch {
  return Object.assign(records.map(recordOf), { cursor });
}

function recordOf(message: Record__Output): KeelRecord {
  if (message.headerList.length === 0) {
    // An old broker does not know `headerListOnly`.
    for (const name in message.headers) {
      message.headerList.push({ name, value: Buffer.from(message.headers[name]) });
    }
    return message as KeelRecord;
  }
  const texts: Record<string, string> = {};
  const headerList = message.headerList.map(({ name, value = null }) => ({ name, value }));
  for (const { name, value } of headerList) {
    const text = value?.toString() ?? "";
    // Decoding marks bad bytes, so the slower check is rarely needed.
    if (value && (!text.includes("\ufffd") || isUtf8(value))) {
      texts[name] = text;
    } else {
      delete texts[name];
    }
  }
  return Object.assign(message, { headers: texts, headerList });
}
