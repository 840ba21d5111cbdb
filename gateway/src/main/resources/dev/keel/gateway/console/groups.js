// The list of groups, those that lag most first.

import { count, duration } from "./format.js";
import { searchTable } from "./search-table.js";
import { badge, brokerLink, commaSeparated, groupLink, meter, muted, pageHeader, topicLink } from "./widgets.js";

export function groupsPage({ query, signal }) {
  return [pageHeader("Groups"), ...groupsTable(null, query, signal)];
}

/** All groups, or with a `topic` those that read it. */
export function groupsTable(topic, query, signal) {
  const note = "Lag is the age of the oldest record beyond the group's committed cursor.";
  return searchTable({
    kind: "groups",
    title: "By lag",
    note,
    filter: { topic },
    columnsFor: groupColumns,
    query,
    signal,
  });
}

export function groupColumns(groups) {
  const highest = Math.max(10, ...groups.map((group) => group.lag?.seconds ?? 0));
  return {
    Group: (group) => groupLink(group.name),
    "#Members": ({ members }) => (members ? count(members) : badge("neutral", "none")),
    Lag: ({ lag }) =>
      lag
        ? meter(lag.seconds / highest, lag.records ? duration(1000 * lag.seconds) : muted("none"), lagTone(lag))
        : muted("not measured yet"),
    "#Records behind": ({ lag }) => lag && count(lag.records),
    Topics: ({ topics, firstTopics }) => [
      commaSeparated(firstTopics.map(topicLink)),
      topics > firstTopics.length && muted(` and ${count(topics - firstTopics.length)} more`),
    ],
    Coordinator: (group) => brokerLink(group.coordinator),
    "#Measured": ({ lag, lagAgeMs }) => lag && muted(lagAgeMs < 1000 ? "now" : `${duration(lagAgeMs)} ago`),
  };
}

const lagTone = ({ seconds }) => (seconds >= 60 ? "bad" : seconds >= 5 ? "warning" : "accent");
