/** Brokers without `Topic.wholeRecords`, which drop a record's newer fields without a word. */
import { isUtf8 } from "node:buffer";
import { KeelError } from "./errors.js";
import type { NewRecord } from "./generated/keel/v1/NewRecord.js";
import type { RecordMessage } from "./new-record.js";

/** @internal The record in the fields that such a broker knows. It is refused if they cannot hold it. */
export function plainRecord({ key, value, tombstone, eventTime, headerList }: RecordMessage): NewRecord {
  const texts = new Map<string, string>();
  for (const header of headerList) {
    if (header.value && isUtf8(header.value)) {
      texts.set(header.name, header.value.toString());
    }
  }
  if (texts.size < headerList.length || tombstone || eventTime !== undefined) {
    throw tooOldFor("tombstones, event times, and binary, null or repeated headers");
  }
  return { key, value, headers: Object.fromEntries(texts) };
}

/** @internal */
export function tooOldFor(feature: string): KeelError {
  const message = `The brokers are too old for ${feature}: upgrade them.`;
  return new KeelError("UNSUPPORTED", "refused", message);
}
