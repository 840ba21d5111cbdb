// The list of groups, the most urgent first.

import { h } from "./dom.js";
import { about, count, duration } from "./format.js";
import { searchTable } from "./search-table.js";
import { badge, brokerLink, commaSeparated, groupLink, meter, muted, pageHeader, topicLink } from "./widgets.js";

const STATE_TONES = {
  stalled: "bad",
  stopped: "bad",
  behind: "warning",
  no_members: "warning",
  unknown: "warning",
  unread: "neutral",
  ok: "good",
};

export function groupsPage({ query, signal }) {
  const links = Object.keys(STATE_TONES).map((state) => h("a", { href: `#/groups?state=${state}` }, stateName(state)));
  return [
    pageHeader("Groups"),
    h("p", muted("Show "), commaSeparated([h("a", { href: "#/groups" }, "all"), ...links])),
    ...groupsTable(null, query, signal),
  ];
}

/** All groups, or with a `topic` those that read it. */
export function groupsTable(topic, query, signal) {
  const note = "Lag is the age of the oldest record beyond the group's committed cursor.";
  const state = query.get("state");
  return searchTable({
    kind: "groups",
    title: state ? `In the state “${stateName(state)}”` : "By state and lag",
    note,
    filter: { topic, state },
    columnsFor: groupColumns,
    query,
    signal,
  });
}

export function groupColumns(groups) {
  const highest = Math.max(10, ...groups.map((group) => group.lag?.seconds ?? 0));
  return {
    Group: (group) => groupLink(group.name),
    State: ({ state, topics, worstTopic }) =>
      state && [
        badge(STATE_TONES[state], stateName(state)),
        state !== "ok" && topics > 1 && [muted(" in "), topicLink(worstTopic)],
      ],
    "#Members": ({ members }) => (members ? count(members) : badge("neutral", "none")),
    Lag: ({ lag }) => (lag ? meter(lag.seconds / highest, lagAge(lag), lagTone(lag)) : muted("not measured yet")),
    "#Records behind": ({ lag }) => lag && lagRecords(lag),
    Topics: ({ topics, firstTopics }) => [
      commaSeparated(firstTopics.map(topicLink)),
      topics > firstTopics.length && muted(` and ${count(topics - firstTopics.length)} more`),
    ],
    Coordinator: (group) => brokerLink(group.coordinator),
    "#Measured": ({ lag, lagAgeMs }) => lag && muted(lagAgeMs < 1000 ? "now" : `${duration(lagAgeMs)} ago`),
  };
}

export const lagAge = ({ records, seconds, estimated }) =>
  records || estimated ? about(estimated, duration(1000 * seconds)) : muted("none");

export const lagRecords = ({ records, estimated }) => about(estimated, count(records));

const stateName = (state) => state.replace("_", " ");

const lagTone = ({ seconds }) => (seconds >= 60 ? "bad" : seconds >= 5 ? "warning" : "accent");
