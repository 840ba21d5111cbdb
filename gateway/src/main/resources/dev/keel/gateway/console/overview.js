// The cluster's health, its zones and its ring, with the busiest topics and the groups that lag most.

import { get } from "./api.js";
import { clusterWidePeriodMs, isUp, sortedById, stateOf, total, watchCluster } from "./cluster-status.js";
import { h, update } from "./dom.js";
import { compact, count, plural, sum } from "./format.js";
import { groupColumns } from "./groups.js";
import { poll } from "./poll.js";
import { categoryOf, ring } from "./ring.js";
import { caveats } from "./search-table.js";
import { topicColumns } from "./topics.js";
import { badge, card, empty, errorArea, meter, muted, notice, pageHeader, stat, table } from "./widgets.js";

const MAX_BROKERS_WITH_DETAIL = 12;
const TOP_ROWS = 5;

export function overviewPage({ signal }) {
  const errors = errorArea();
  const status = h("div.stack", empty("Loading…"));
  watchCluster(signal, (cluster, error) => {
    errors.report(error);
    if (!cluster) return;
    update(
      status,
      h("div.notices", error ? [] : problems(cluster)),
      stats(cluster),
      h(
        "div.columns",
        card("Brokers", "By zone, with the write load of each", null, zones(cluster)),
        card("Ring", "Each arc is a vnode: its leader outside, its followers inside", null, ring(cluster)),
      ),
    );
  });
  return [
    pageHeader("Overview"),
    errors.element,
    status,
    h(
      "div.columns",
      topRows("Busiest topics", "topics", topicColumns, ["Topic", "#Ranges", "Records/s"], signal),
      topRows("Groups that lag most", "groups", groupColumns, ["Group", "State", "Lag"], signal),
    ),
  ];
}

function problems(cluster) {
  if (cluster.problems.length === 0) {
    return notice("good", "The cluster is healthy.", "Every vnode has a leader, and every segment has three replicas.");
  }
  return cluster.problems.map(({ problem, advice }) => notice(cluster.serving ? "warning" : "bad", problem, advice));
}

function stats({ brokers, vnodes, underReplicated, offlineTopics }) {
  const zoneCount = new Set(brokers.map((broker) => broker.zone).filter(Boolean)).size;
  const leaderless = vnodes.filter((vnode) => vnode.term === undefined).length;
  const partial = leaderless > 0 && `without ${plural(leaderless, "vnode")}`;
  return h(
    "div.stats",
    stat(
      "Brokers up",
      [count(brokers.filter(isUp).length), muted(` / ${count(brokers.length)}`)],
      zoneCount ? `in ${plural(zoneCount, "zone")}` : "no zones set",
    ),
    stat("Write load", compact(sum(brokers.map((broker) => broker.writeLoad))), "records a second, smoothed"),
    stat("Topics", total({ vnodes }, "topics"), partial || `${count(offlineTopics.length)} offline`),
    stat("Groups", total({ vnodes }, "groups"), partial || `on ${plural(vnodes.length, "vnode")}`),
    stat("Under-replicated", count(underReplicated), "segments and Raft groups"),
  );
}

function zones({ brokers }) {
  const highest = Math.max(1, ...brokers.map((broker) => broker.writeLoad));
  const draw = brokers.length <= MAX_BROKERS_WITH_DETAIL ? brokerRow : brokerSquare;
  const category = categoryOf(brokers);
  const byZone = Map.groupBy(sortedById(brokers), (broker) => broker.zone ?? "No zone");
  return h(
    "div.zones",
    [...byZone.keys()].sort().map((zone) => {
      const members = byZone.get(zone);
      return h(
        "div.zone",
        h("h3", zone, muted(`${count(members.filter(isUp).length)} of ${count(members.length)} up`)),
        h(
          "div.brokers",
          members.map((broker) => draw(broker, broker.writeLoad / highest, category(broker).className)),
        ),
      );
    }),
  );
}

const linkTo = (broker) => `#/brokers?id=${encodeURIComponent(broker.id)}`;

function brokerRow(broker, load, colour) {
  return h(
    "a.broker-row",
    { href: linkTo(broker) },
    h(`i.swatch.${colour}`),
    h("span", h("strong", broker.id), h("small", `${broker.address} · leads ${plural(broker.leads, "vnode")}`)),
    meter(load, compact(broker.writeLoad)),
    badge(...stateOf(broker)),
  );
}

function brokerSquare(broker, load, colour) {
  const [tone, state] = stateOf(broker);
  const title = `${broker.id}: ${state}, ${compact(broker.writeLoad)} records/s, leads ${plural(broker.leads, "vnode")}`;
  return tone === "good"
    ? h(`a.broker-square.${colour}`, { href: linkTo(broker), title, style: { opacity: 0.35 + 0.65 * load } })
    : h(`a.broker-square.${tone}`, { href: linkTo(broker), title }, "!");
}

function topRows(title, kind, columnsFor, headings, signal) {
  const errors = errorArea();
  const body = h("div", empty("Loading…"));
  async function refresh() {
    const page = await get(["search", kind], { limit: TOP_ROWS }, signal);
    const columns = Object.entries(columnsFor(page.hits)).filter(([heading]) => headings.includes(heading));
    update(
      body,
      h("div.notices", caveats(page, kind)),
      table(Object.fromEntries(columns), page.hits, `No ${kind} were found.`),
    );
  }
  poll({ signal, periodMs: clusterWidePeriodMs, refresh, report: errors.report });
  return card(title, null, h("a", { href: `#/${kind}` }, `All ${kind}`), errors.element, body);
}
