// The brokers, those that need attention first.

import { sortedById, stateOf, watchCluster } from "./cluster-status.js";
import { h } from "./dom.js";
import { compact, count } from "./format.js";
import { badge, card, errorArea, meter, muted, pagedTable, pageHeader, searchBox } from "./widgets.js";

export function brokersPage({ query, signal }) {
  const errors = errorArea();
  let brokers = [];
  let highest = 1;
  let matches = (broker) => !query.has("id") || broker.id === query.get("id");
  const list = pagedTable(
    {
      Broker: (broker) => h("strong", broker.id),
      State: (broker) => badge(...stateOf(broker)),
      Zone: (broker) => broker.zone ?? muted("none"),
      Address: (broker) => h("code", broker.address),
      HTTP: (broker) => h("code", broker.http),
      "#Vnodes led": (broker) => count(broker.leads),
      "Write load": (broker) => meter(broker.writeLoad / highest, compact(broker.writeLoad)),
    },
    "No broker matches.",
  );
  const search = searchBox("Search by id, zone or state", query.get("id"), (text) => {
    matches = (broker) =>
      `${broker.id} ${broker.zone ?? ""} ${stateOf(broker)[1]}`.toLowerCase().includes(text.toLowerCase());
    list.show(brokers.filter(matches));
  });
  watchCluster(signal, (cluster, error) => {
    errors.report(error);
    if (!cluster) return;
    const isWell = (broker) => stateOf(broker)[0] === "good";
    brokers = sortedById(cluster.brokers).sort((a, b) => isWell(a) - isWell(b));
    highest = Math.max(1, ...brokers.map((broker) => broker.writeLoad));
    list.show(brokers.filter(matches));
  });
  const note = "Write load is in records a second, smoothed. A large record counts once for each KiB.";
  return [pageHeader("Brokers"), errors.element, card("Roster", note, search, list.element)];
}
