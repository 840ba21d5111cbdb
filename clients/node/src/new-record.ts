/** Checks and copies what is sent, since a bad field would fail its whole batch. */
import { millisOf, requireKnown } from "./settings.js";

/** About what a waiting header takes beyond its own bytes. */
const HEADER_OVERHEAD_BYTES = 100;

/** A header to send. Several may have one name. */
export interface NewHeader {
  readonly name: string;
  readonly value: string | Uint8Array | null;
}

/** Headers by name, or a list of them in order. */
export type NewHeaders = Readonly<Record<string, NewHeader["value"]>> | readonly NewHeader[];

export interface SendOptions {
  /** The producer's own time: a Date, or milliseconds since 1970. Keel only carries it. */
  eventTime?: Date | number;
}

/** @internal */
export interface RecordMessage {
  key: Buffer;
  value?: Buffer;
  tombstone?: true;
  eventTime?: number;
  headerList: { name: string; value?: Buffer }[];
}

/** @internal */
export function messageOf(
  key: string | Uint8Array,
  value: string | Uint8Array | null,
  headers: NewHeaders,
  options?: SendOptions,
): RecordMessage {
  if (options !== undefined) {
    requireKnown(options, "eventTime");
  }
  const eventTime = options?.eventTime;
  return {
    key: copyOf(key),
    value: value === null ? undefined : copyOf(value),
    tombstone: value === null || undefined,
    eventTime: eventTime == null ? undefined : millisOf("eventTime", eventTime),
    headerList: listOf(headers).map(checked),
  };
}

/** @internal */
export function headerBytesOf({ headerList }: RecordMessage): number {
  return headerList.reduce(
    (bytes, { name, value }) =>
      bytes + HEADER_OVERHEAD_BYTES + Buffer.byteLength(name) + (value?.length ?? 0),
    0,
  );
}

function listOf(headers: NewHeaders): readonly NewHeader[] {
  if (Array.isArray(headers)) {
    return headers;
  }
  if (Object.prototype.toString.call(headers) !== "[object Object]") {
    throw new TypeError("Headers must be a plain object, or an array of { name, value }.");
  }
  return Object.entries(headers).map(([name, value]) => ({ name, value }));
}

function checked({ name, value }: NewHeader): { name: string; value?: Buffer } {
  if (!isWellFormed(name)) {
    throw new TypeError("A header must be { name, value }, whose name is a well-formed string.");
  }
  if (value !== null && !(value instanceof Uint8Array) && !isWellFormed(value)) {
    throw new TypeError(`The header '${name}' must be a well-formed string, a Uint8Array or null.`);
  }
  return { name, value: value === null ? undefined : copyOf(value) };
}

function isWellFormed(text: unknown): boolean {
  return typeof text === "string" && !/\p{Surrogate}/u.test(text);
}

/** A copy, since the caller may reuse its array while the record waits. */
function copyOf(data: string | Uint8Array): Buffer {
  if (typeof data !== "string" && !(data instanceof Uint8Array)) {
    throw new TypeError("A key or a value must be a string or a Uint8Array.");
  }
  return Buffer.from(data);
}
