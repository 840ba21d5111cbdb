// The list of topics, the busiest first.

import { about, bytes, compact, count, retention } from "./format.js";
import { searchTable } from "./search-table.js";
import { badge, meter, muted, pageHeader, topicLink } from "./widgets.js";

export function topicsPage({ query, signal }) {
  const note = "The rate leaves out quiet ranges, which take under 200 records and 200 KiB a second.";
  return [
    pageHeader("Topics"),
    ...searchTable({ kind: "topics", title: "By write rate", note, columnsFor: topicColumns, query, signal }),
  ];
}

export function topicColumns(topics) {
  const highest = Math.max(1, ...topics.map((topic) => topic.recordsPerSecond));
  return {
    Topic: (topic) => [topicLink(topic.name), topic.offline && badge("bad", "offline")],
    "#Ranges": (topic) => count(topic.ranges),
    "Records/s": ({ recordsPerSecond: rate }) => meter(rate / highest, rate ? compact(rate) : muted("quiet")),
    "#Size": (topic) => about(topic.bytesEstimated, bytes(topic.bytes)),
    Retention: retention,
  };
}
