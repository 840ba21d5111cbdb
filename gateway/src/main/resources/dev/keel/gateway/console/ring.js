// Draws the ring of vnodes.

import { isUp, sortedById } from "./cluster-status.js";
import { h, svg } from "./dom.js";
import { count, plural } from "./format.js";

const COLOURS = 6;

/** The inner and outer radius of the leader's band, and of each follower's. */
const BANDS = [
  [118, 148],
  [107, 115],
  [96, 104],
];

/** Gives a function from a broker to its legend entry: its zone, or the broker itself in a small cluster with no zones. */
export function categoryOf(brokers) {
  const zoned = brokers.some((broker) => broker.zone);
  const nameOf = (broker) =>
    zoned ? (broker.zone ?? "No zone") : brokers.length <= COLOURS ? broker.id : "All brokers";
  const names = [...new Set(sortedById(brokers).map(nameOf))].sort();
  return (broker) => ({ name: nameOf(broker), className: `category-${names.indexOf(nameOf(broker)) % COLOURS}` });
}

export function ring({ brokers, vnodes }) {
  const category = categoryOf(brokers);
  const colourById = new Map(brokers.map((broker) => [broker.id, isUp(broker) ? category(broker).className : "bad"]));
  const legend = new Map(brokers.map(category).map(({ name, className }) => [name, className]));
  const led = vnodes.filter((vnode) => vnode.term !== undefined).length;
  const arcs = vnodes.map((vnode, index) => {
    const end = vnodes[index + 1]?.start ?? 1;
    const gap = Math.min(0.002, (end - vnode.start) / 6);
    const replicas = [vnode.leader, ...vnode.replicas.filter((id) => id !== vnode.leader)];
    return svg(
      "g",
      svg("title", describe(vnode)),
      BANDS.map((band, place) =>
        svg(`path.${colourById.get(replicas[place]) ?? "bad"}`, { d: arc(vnode.start, end - gap, band) }),
      ),
    );
  });
  return h(
    "div.ring",
    svg(
      "svg",
      { viewBox: "-150 -150 300 300", role: "img", "aria-label": "The ring of vnodes" },
      arcs,
      svg("text.total", { y: 4 }, count(vnodes.length)),
      svg(
        "text",
        { y: 26 },
        led === vnodes.length ? "vnodes, all with a leader" : `vnodes, ${count(vnodes.length - led)} with no leader`,
      ),
    ),
    h(
      "div.legend",
      [...legend.keys()].sort().map((name) => h("span", h(`i.swatch.${legend.get(name)}`), name)),
      h("span", h("i.swatch.bad"), "down or missing"),
    ),
  );
}

function describe({ id, leader, term, replicas, topics, groups }) {
  const state =
    term === undefined
      ? "no leader"
      : `led by ${leader} in term ${term}\n${plural(topics, "topic")}, ${plural(groups, "group")}`;
  return `Vnode ${id}: ${state}\nReplicas: ${replicas.join(", ")}`;
}

/** An SVG path between two radii, and two fractions of a turn. */
function arc(from, to, [inner, outer]) {
  const point = (turn, radius) =>
    `${(radius * Math.sin(2 * Math.PI * turn)).toFixed(2)} ${(-radius * Math.cos(2 * Math.PI * turn)).toFixed(2)}`;
  const large = to - from > 0.5 ? 1 : 0;
  return `M${point(from, outer)}A${outer} ${outer} 0 ${large} 1 ${point(to, outer)}L${point(to, inner)}A${inner} ${inner} 0 ${large} 0 ${point(from, inner)}z`;
}
