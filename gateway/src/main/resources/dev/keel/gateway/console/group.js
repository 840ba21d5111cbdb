// One group: its lag, its coordinator and its members.

import { get } from "./api.js";
import { areaChart, niceCeiling, timeAxis } from "./charts.js";
import { h, svg, update } from "./dom.js";
import { count, duration, percent, plural } from "./format.js";
import { lagAge, lagRecords } from "./groups.js";
import { poll } from "./poll.js";
import {
  badge,
  brokerLink,
  card,
  errorArea,
  meter,
  muted,
  notice,
  pagedTable,
  pageHeader,
  stat,
  topicLink,
} from "./widgets.js";

const PERIOD_MS = 2000;
const HISTORY_MS = 300_000;
const TOPICS_SHOWN = 5;
const STALLED_AFTER_MS = 6000;
/** The browser infers a record's time from its age, so two samples of one record differ by the requests' delays. */
const SAME_RECORD_MS = 1000;

export function groupPage({ name, signal }) {
  const errors = errorArea();
  const notices = h("div.notices");
  const stats = h("div.stats");
  const chart = h("div.chart");
  const members = pagedTable(
    {
      Member: (member) => h("code", member.id),
      State: (member) => (member.revoking ? badge("warning", "releasing keys") : badge("good", "stable")),
      "Share of each topic's keys": shares,
    },
    "The group has no members. Its committed cursor is kept.",
  );
  const topics = pagedTable(
    {
      Topic: ({ topic, lag }) => [topicLink(topic), lag.stopped && badge("bad", "stopped")],
      "#Members": (each) => (each.members ? count(each.members) : badge("neutral", "none")),
      "#Lag": ({ lag }) => lagAge(lag),
      "#Records behind": ({ lag }) => lagRecords(lag),
    },
    "The group reads no topic that you may see.",
  );
  const stalledMs = stallTimer();
  let lags = [];
  async function refresh() {
    const group = await get(["groups", name], {}, signal);
    lags = [...lags.filter(([time]) => time > Date.now() - HISTORY_MS), [Date.now(), 1000 * group.lag.seconds]];
    update(notices, stallNotice(group, stalledMs(group.lag)));
    update(stats, groupStats(group));
    update(chart, lagChart(lags, chart.clientWidth));
    topics.show(group.topicLags.toSorted((a, b) => b.lag.stopped - a.lag.stopped || b.lag.seconds - a.lag.seconds));
    members.show(group.members);
  }
  poll({ signal, periodMs: () => PERIOD_MS, refresh, report: errors.report });
  return [
    pageHeader(name, "Groups"),
    errors.element,
    notices,
    stats,
    card("Lag", "Measured every two seconds while this page is open", null, chart),
    card("Lag in each topic", null, null, topics.element),
    card("Members", null, null, members.element),
  ];
}

/** Gives a function that takes each sample, and says for how long the same record has been the oldest uncommitted. */
function stallTimer() {
  let first = null;
  return ({ records, seconds }) => {
    const now = Date.now();
    const oldest = now - 1000 * seconds;
    if (!first?.records || records < first.records || oldest - first.oldest > SAME_RECORD_MS) {
      first = { now, oldest, records };
    }
    return now - first.now;
  };
}

function stallNotice({ name, lag, members, topicLags }, stalledMs) {
  if (lag.stopped) {
    return notice(
      "bad",
      "The group is stopped: records that it had not read have expired, or may be lost.",
      `To go on without them, run: keel group skip ${name}`,
    );
  }
  if (lag.records > 0 && members.length === 0) {
    return notice("warning", "The group is behind, and has no members.", "Start its consumers, or delete it.");
  }
  const unread = topicLags.find((each) => each.members === 0 && each.lag.records && each.lag.seconds === lag.seconds);
  if (unread) {
    return notice(
      "warning",
      `The group is furthest behind in ${unread.topic}, which none of its members reads.`,
      "Start a member that reads it, if the group still should.",
    );
  }
  return (
    stalledMs >= STALLED_AFTER_MS &&
    notice(
      "warning",
      `Its oldest uncommitted record has not changed for at least ${duration(stalledMs)}.`,
      "A member sends heartbeats, but may be blocked in its handler, or retrying that record. Read the consumers' logs.",
    )
  );
}

function groupStats({ lag, members, topics, coordinator, term, generation }) {
  return [
    stat("Lag", lagAge(lag), "oldest uncommitted record"),
    stat("Records behind", count(lag.records), lag.estimated ? "estimated" : "beyond the committed cursor"),
    stat("Members", count(members.length), `generation ${count(generation)}`),
    stat("Coordinator", brokerLink(coordinator), `term ${count(term)}`),
    stat(
      "Topics",
      count(topics.length),
      topics.slice(0, TOPICS_SHOWN).map((topic) => [topicLink(topic), " "]),
    ),
  ];
}

function shares(member) {
  const all = Object.entries(member.shares);
  return [
    all.slice(0, TOPICS_SHOWN).map(([topic, share]) => h("div.share", meter(share, percent(share)), topicLink(topic))),
    all.length > TOPICS_SHOWN && muted(`and ${plural(all.length - TOPICS_SHOWN, "more topic")}`),
  ];
}

function lagChart(lags, width) {
  const box = { left: 72, right: width - 32, top: 20, bottom: 180 };
  const to = lags.at(-1)[0];
  const from = Math.min(lags[0][0], to - 30_000);
  const x = (time) => box.left + ((time - from) / (to - from)) * (box.right - box.left);
  const highest = niceCeiling(Math.max(1000, ...lags.map(([, lag]) => lag)));
  return svg(
    "svg",
    { width, height: 216, role: "img", "aria-label": "Lag over time" },
    areaChart(
      lags.map(([time, lag]) => [x(time), lag]),
      highest,
      box,
      duration,
    ),
    timeAxis(from, to, x, box),
  );
}
