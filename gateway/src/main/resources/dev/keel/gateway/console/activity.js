// Turns a topic's activity, as the HTTP API gives it, into rates, splits and merges.

import { sum } from "./format.js";

const KEY_SPACE = 2 ** 32;
const RECENT_MS = 2000;

/** A few records in a few milliseconds say nothing about a rate. */
const MIN_RATE_MS = 500;

/** Adds to each segment its `low` and `high` keys, from 0 to 1, a `cell` for each step, and its latest `rate`. */
export function analyse(activity) {
  const segments = activity.segments.map((segment) => {
    const [first, last] = segment.keys.split("-").map((hash) => parseInt(hash, 16));
    const cells = cellsOf(segment, activity.stepMs);
    return { ...segment, low: first / KEY_SPACE, high: (last + 1) / KEY_SPACE, cells, rate: latestRate(cells) };
  });
  return { ...activity, segments, changes: changesIn(segments), totals: totalsOf(segments, activity) };
}

const rateOf = (records, millis) => (1000 * records) / Math.max(MIN_RATE_MS, millis);

const rateOver = (cells) => rateOf(sum(cells.map((cell) => cell.count)), cells.at(-1).to - cells[0].from);

function cellsOf({ fromMs, toMs, records }, stepMs) {
  const cells = records.map((count, index) => {
    const stepStart = (Math.floor(fromMs / stepMs) + index) * stepMs;
    const from = Math.max(fromMs, stepStart);
    const to = Math.min(toMs, stepStart + stepMs);
    return { stepStart, from, to, count };
  });
  // A segment's first or last cell may be too short for a rate of its own.
  return cells.map((cell, index) => ({
    ...cell,
    rate: rateOver(cell.to - cell.from < MIN_RATE_MS ? cells.slice(Math.max(0, index - 1), index + 2) : [cell]),
  }));
}

/** Null if the writer did not answer. */
function latestRate(cells) {
  if (cells.length === 0) return null;
  return rateOver(cells.filter((cell) => cell.to > cells.at(-1).to - RECENT_MS));
}

/** The topic's rate in each step. */
function totalsOf(segments, { fromMs, toMs, stepMs }) {
  const byStep = Map.groupBy(
    segments.flatMap((segment) => segment.cells),
    (cell) => cell.stepStart,
  );
  const totals = [];
  for (let from = fromMs; from + MIN_RATE_MS <= toMs; from += stepMs) {
    const to = Math.min(from + stepMs, toMs);
    const count = sum((byStep.get(from) ?? []).map((cell) => cell.count));
    totals.push({ from, to, count, rate: rateOf(count, to - from) });
  }
  return totals;
}

/** A boundary between keys appears at a split, and disappears at a merge. */
function changesIn(segments) {
  const changes = new Map();
  const note = (kind, key, time) => changes.set(`${kind} ${key} ${time}`, { kind, key, time });
  segments.forEach((segment, index) => {
    const before = segments.slice(0, index).findLast((other) => other.low < segment.high && segment.low < other.high);
    if (!before) return;
    const width = (range) => range.high - range.low;
    const middle = (range) => (range.low + range.high) / 2;
    if (width(before) > width(segment)) note("split", middle(before), before.toMs);
    if (width(before) < width(segment)) note("merge", middle(segment), segment.fromMs);
  });
  return [...changes.values()];
}
