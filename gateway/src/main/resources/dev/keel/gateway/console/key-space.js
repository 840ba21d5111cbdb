// Draws a topic's key space over time: keys down, time across, and each range's write rate as a colour.

import { areaChart, niceCeiling, timeAxis } from "./charts.js";
import { h, svg, update } from "./dom.js";
import { clock, compact, count, percent } from "./format.js";

const HEIGHT = 500;
const LABELS_WIDTH = 190;
const MIN_LABEL_HEIGHT = 11;
const MAX_MARKERS = 200;

/** The colours go up to at least this rate, so that a quiet topic does not look busy. */
const MIN_TOP_RATE = 500;

/** From no records to the highest rate. Lightness rises all the way, so it reads without colour vision too. */
const HEAT = [
  [16, 24, 52],
  [49, 38, 118],
  [131, 44, 140],
  [214, 69, 106],
  [250, 142, 66],
  [253, 228, 140],
];

function heat(fraction) {
  // A single record must differ from none.
  const place = (fraction > 0 ? 0.05 + 0.95 * fraction ** 0.8 : 0) * (HEAT.length - 1);
  const index = Math.min(Math.floor(place), HEAT.length - 2);
  const mix = (channel, which) => Math.round(channel + (place - index) * (HEAT[index + 1][which] - channel));
  return `rgb(${HEAT[index].map(mix).join(" ")})`;
}

/** `show` takes what `analyse` gives. */
export function keySpaceChart(signal) {
  const drawing = h("div");
  const tooltip = h("div.tooltip");
  const element = h("div.chart", drawing, tooltip);
  let activity, scale;

  function show(latest) {
    activity = latest;
    scale = scaleOf(activity, element.clientWidth);
    update(drawing, plot(activity, scale), legend(scale.highest));
  }

  element.onpointermove = (event) => {
    const origin = element.getBoundingClientRect();
    const [left, top] = [event.clientX - origin.left, event.clientY - origin.top];
    update(tooltip, activity && describeCellAt(left, top, activity, scale));
    Object.assign(tooltip.style, { left: `${Math.min(left + 14, origin.width - 260)}px`, top: `${top + 14}px` });
  };
  element.onpointerleave = () => update(tooltip);
  addEventListener("resize", () => activity && show(activity), { signal });
  return { element, show };
}

function scaleOf({ fromMs, toMs, segments }, width) {
  const box = { left: 88, right: Math.max(240, width - LABELS_WIDTH), top: 104, bottom: HEIGHT - 28 };
  const rates = segments.flatMap((segment) => segment.cells.map((cell) => cell.rate));
  return {
    box,
    width,
    highest: niceCeiling(Math.max(MIN_TOP_RATE, ...rates)),
    x: (time) => box.left + ((time - fromMs) / (toMs - fromMs)) * (box.right - box.left),
    y: (key) => box.top + key * (box.bottom - box.top),
  };
}

function plot(activity, scale) {
  const { box, x, y } = scale;
  const { totals, changes, segments } = activity;
  const totalsBox = { ...box, top: 18, bottom: box.top - 22 };
  const highestTotal = niceCeiling(Math.max(10, ...totals.map((step) => step.rate)));
  const hashAt = (key) =>
    Math.min(key * 2 ** 32, 2 ** 32 - 1)
      .toString(16)
      .padStart(8, "0");
  return svg(
    "svg",
    { width: scale.width, height: HEIGHT, role: "img", "aria-label": "The key space over time" },
    areaChart(
      totals.map((step) => [x((step.from + step.to) / 2), step.rate]),
      highestTotal,
      totalsBox,
      (rate) => `${compact(rate)}/s`,
    ),
    svg("text", { x: box.right + 22, y: totalsBox.bottom - 28 }, "All ranges together"),
    svg("rect", { x: box.left, y: box.top, width: box.right - box.left, height: box.bottom - box.top, fill: heat(0) }),
    svg(
      "g.cells",
      segments.map((segment) => segmentCells(segment, scale)),
    ),
    svg(
      "g",
      segments.map((segment) => svg("rect.segment", rectangle(segment, segment.fromMs, segment.toMs, scale))),
    ),
    svg("g", changes.length <= MAX_MARKERS && changes.map(({ kind, key, time }) => marker(kind, x(time), y(key)))),
    svg(
      "g",
      segments.filter((segment) => segment.active).map((range) => rangeLabel(range, scale)),
    ),
    [0, 0.25, 0.5, 0.75, 1].map((key) => svg("text.end.hash", { x: box.left - 10, y: y(key) + 4 }, hashAt(key))),
    timeAxis(activity.fromMs, activity.toMs, x, box),
  );
}

function rectangle({ low, high }, from, to, { x, y }) {
  return { x: x(from), y: y(low), width: x(to) - x(from), height: y(high) - y(low) };
}

function segmentCells(segment, scale) {
  if (segment.cells.length === 0) return svg("rect.unknown", rectangle(segment, segment.fromMs, segment.toMs, scale));
  return segment.cells
    .filter((cell) => cell.count > 0)
    .map((cell) =>
      svg("rect", { ...rectangle(segment, cell.from, cell.to, scale), fill: heat(cell.rate / scale.highest) }),
    );
}

function marker(kind, x, y) {
  return kind === "split"
    ? svg("circle.split", { cx: x, cy: y, r: 4 })
    : svg("path.merge", { d: `M${x} ${y - 5.5}l5.5 5.5-5.5 5.5-5.5-5.5z` });
}

function rangeLabel(range, { box, y }) {
  const height = y(range.high) - y(range.low);
  const baseline = y(range.low) + height / 2 + 4;
  return (
    height >= MIN_LABEL_HEIGHT && [
      svg("rect.bracket", { x: box.right + 10, y: y(range.low) + 1.5, width: 3, height: height - 3, rx: 1.5 }),
      svg("text.strong", { x: box.right + 22, y: baseline }, range.rate === null ? "?" : `${compact(range.rate)}/s`),
      svg("text", { x: box.right + 76, y: baseline }, range.writer),
    ]
  );
}

function legend(highest) {
  const stops = Array.from({ length: 21 }, (_, index) => heat(index / 20));
  const symbol = (kind) => svg("svg", { width: 14, height: 14 }, marker(kind, 7, 7));
  return h(
    "div.legend",
    h(
      "span",
      "0",
      h("i.ramp", { style: { background: `linear-gradient(to right, ${stops.join()})` } }),
      `${compact(highest)} records/s in a range`,
    ),
    h("span", symbol("split"), "split"),
    h("span", symbol("merge"), "merge"),
    h("span", h("i.swatch.unknown"), "no replica answered"),
  );
}

function describeCellAt(left, top, { segments }, { x, y }) {
  for (const segment of segments.filter(({ low, high }) => y(low) <= top && top < y(high))) {
    const cell = segment.cells.find(({ from, to }) => x(from) <= left && left < x(to));
    if (!cell) continue;
    return [
      h("strong", `${count(cell.rate)} records/s`),
      h("div", `${clock(cell.from)} to ${clock(cell.to)}`),
      h("div", h("code", segment.keys), ` · ${percent(segment.high - segment.low)} of keys`),
      h("div", `Segment ${segment.segment}, written by ${segment.writer ?? "a removed broker"}`),
    ];
  }
  return null;
}
