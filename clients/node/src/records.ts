import type { Page__Output } from "./generated/keel/v1/Page.js";

/** A record that has been read. */
export interface KeelRecord {
  readonly topic: string;
  /** The same for every reader, for ever. Store it with the record's effect to drop redeliveries. */
  readonly id: string;
  /** When the record was appended, in milliseconds since 1970. */
  readonly timestampMs: number;
  readonly key: Buffer;
  readonly value: Buffer;
  readonly headers: Readonly<Record<string, string>>;
}

/** An array of records, and the `cursor` that points just after them. */
export type Batch = KeelRecord[] & { readonly cursor: string };

/** @internal */
export const DEFAULT_PAGE_RECORDS = 500;

/** @internal */
export function batchOf({ records, cursor }: Page__Output): Batch {
  return Object.assign(records, { cursor });
}
