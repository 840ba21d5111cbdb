/** Checks addresses, times and numbers. Protobuf would turn a wrong one into another without a word. */
import { inspect, types } from "node:util";

const DEV_CLUSTER = "127.0.0.1:7500,127.0.0.1:7502,127.0.0.1:7504";
const ADDRESS = /^(?:\[[\w:.%-]+\]|[\p{L}\w.-]+):(\d{1,5})$/u;
/** The years 1973 to 5138. Any likely time in seconds or microseconds lies outside. */
const PLAUSIBLE_MS = { from: 1e11, to: 1e14 };

/** "earliest", "latest", a batch's cursor, or a time: as text, a Date or milliseconds since 1970. */
export type Start = string | Date | number;

/** @internal The addresses in `servers`, or else in KEEL_GRPC, or else those of the dev cluster. */
export function addressesOf(servers?: string | readonly string[]): string[] {
  const source = servers ? "servers" : "KEEL_GRPC";
  const addresses = String(servers || process.env.KEEL_GRPC || DEV_CLUSTER).match(/[^\s,]+/g);
  if (!addresses) {
    throw new TypeError(`${source} names no broker: write HOST:PORT, with commas between several.`);
  }
  for (const address of addresses) {
    const port = Number(ADDRESS.exec(address)?.[1]);
    if (!(port > 0 && port < 65_536)) {
      throw new TypeError(
        `${inspect(address)} in ${source} is not an address: write HOST:PORT, ` +
          "such as alpha:7500 or [::1]:7500, with commas between several.",
      );
    }
  }
  return addresses;
}

/** @internal */
export function millisOf(name: string, time: Date | number): number {
  const millis = types.isDate(time) ? time.getTime() : time;
  if (!Number.isSafeInteger(millis)) {
    throw new TypeError(
      `${name} must be a valid Date, or whole milliseconds since 1970, not ${inspect(time)}.`,
    );
  }
  return millis;
}

/** @internal A start as the broker takes it. A cursor may have come from a file. */
export function startText(start?: Start): string {
  const given = start ?? "earliest";
  if (typeof given === "string") {
    return given.trim() || given; // An empty start means "earliest", which a blank one must not become.
  }
  const millis = millisOf("start", given);
  const plausible = millis === 0 || (millis >= PLAUSIBLE_MS.from && millis < PLAUSIBLE_MS.to);
  if (typeof given === "number" && !plausible) {
    throw new RangeError(`start ${given} seems not to be in milliseconds: give those, or a Date.`);
  }
  return new Date(millis).toISOString();
}

/** @internal Each value that is given must be a number from 0 to `most`. */
export function requireNumbers(values: object, most: number = Infinity): void {
  for (const [name, value] of Object.entries(values)) {
    const number: unknown = value ?? 0;
    if (!(typeof number === "number" && number >= 0 && number <= most)) {
      throw new TypeError(`${name} must be a number from 0 to ${most}, not ${inspect(value)}.`);
    }
  }
}

/** @internal A mistyped option would otherwise leave its default in force. */
export function requireKnown(options: object, ...known: string[]): void {
  if (typeof options !== "object" || types.isDate(options)) {
    throw new TypeError(`Give the options as an object, with any of ${known.join(", ")}.`);
  }
  const unknown = Object.keys(options).find((name) => !known.includes(name));
  if (unknown !== undefined) {
    throw new TypeError(`'${unknown}' is not known here: use ${known.join(", ")}.`);
  }
}
