// Numbers and times, as people read them.

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

export const count = (number) => WHOLE.format(number);

export const compact = (number) => COMPACT.format(number >= 10 ? Math.round(number) : number);

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export const percent = (fraction) => `${Number((100 * fraction).toPrecision(3))}%`;

export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

export const bytes = (number) =>
  scaled(number, [
    [2 ** 40, "TiB"],
    [2 ** 30, "GiB"],
    [2 ** 20, "MiB"],
    [1024, "KiB"],
    [1, "B"],
  ]);

export const duration = (millis) =>
  scaled(millis, [
    [864e5, "d"],
    [36e5, "h"],
    [6e4, "min"],
    [1000, "s"],
    [1, "ms"],
  ]);

function scaled(number, units) {
  const [size, unit] = units.find(([size]) => number >= size) ?? units.at(-1);
  return `${Number((number / size).toFixed(number / size < 10 ? 1 : 0))} ${unit}`;
}

export const clock = (millis) => new Date(millis).toLocaleTimeString("en-GB");

export const preciseClock = (millis) => `${clock(millis)}.${String(millis % 1000).padStart(3, "0")}`;

export function retention({ retentionMs, retentionBytes }) {
  const limits = [retentionMs && duration(retentionMs), retentionBytes && bytes(retentionBytes)];
  return limits.filter(Boolean).join(" or ") || "unlimited";
}

/** Marks a figure that is an estimate. */
export const about = (estimated, figure) => (estimated ? `about ${figure}` : figure);
