// Axes and an area chart. A `box` has the left, right, top and bottom of a plot, in pixels.

import { svg } from "./dom.js";
import { clock } from "./format.js";

const TICK_SECONDS = [5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 14400, 28800, 86400];
const PIXELS_PER_TICK = 110;

/** The least round number that is at least this. */
export function niceCeiling(number) {
  const power = 10 ** Math.floor(Math.log10(number));
  return power * [1, 1.5, 2, 3, 4, 5, 6, 8, 10].find((factor) => power * factor >= number);
}

/** `x` maps a time to pixels. */
export function timeAxis(from, to, x, box) {
  const fits = (seconds) => x(from + 1000 * seconds) - x(from) >= PIXELS_PER_TICK;
  const step = 1000 * (TICK_SECONDS.find(fits) ?? TICK_SECONDS.at(-1));
  const ticks = [];
  for (let time = Math.ceil(from / step) * step; time <= to; time += step) {
    ticks.push(
      svg("line.grid", { x1: x(time), x2: x(time), y1: box.bottom, y2: box.bottom + 5 }),
      svg("text.middle", { x: x(time), y: box.bottom + 19 }, clock(time)),
    );
  }
  return svg("g", ticks);
}

/** Each point is a pixel across and a value. */
export function areaChart(points, highest, box, format) {
  const y = (value) => box.bottom - (value / highest) * (box.bottom - box.top);
  const line = points.map(([across, value]) => `${across.toFixed(1)} ${y(value).toFixed(1)}`).join("L");
  return svg(
    "g",
    [0, highest / 2, highest].map((value) => [
      svg("line.grid", { x1: box.left, x2: box.right, y1: y(value), y2: y(value) }),
      svg("text.end", { x: box.left - 10, y: y(value) + 4 }, value ? format(value) : "0"),
    ]),
    points.length > 0 && [
      svg("path.area", { d: `M${points[0][0]} ${box.bottom}L${line}V${box.bottom}z` }),
      svg("path.line", { d: `M${line}h0` }),
    ],
  );
}
