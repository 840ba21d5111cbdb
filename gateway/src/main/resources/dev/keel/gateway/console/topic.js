// One topic, with a tab each for its key space, its records and its groups.

import { analyse } from "./activity.js";
import { get } from "./api.js";
import { h, update } from "./dom.js";
import { about, bytes, compact, count, duration, percent, plural, retention, sum } from "./format.js";
import { groupsTable } from "./groups.js";
import { keySpaceChart } from "./key-space.js";
import { poll, restarter } from "./poll.js";
import { recordsTab } from "./records.js";
import {
  brokerLink,
  card,
  choice,
  commaSeparated,
  errorArea,
  meter,
  muted,
  notice,
  pagedTable,
  pageHeader,
  stat,
} from "./widgets.js";

const WINDOWS_MS = { Auto: 300_000, "15 min": 900_000, "1 h": 3_600_000, "24 h": 86_400_000 };
const MINUTE_MS = 60_000;

const TABS = [
  { id: "key-space", label: "Key space", content: keySpaceTab },
  { id: "records", label: "Records", content: recordsTab },
  { id: "groups", label: "Groups", content: ({ name, query, signal }) => groupsTable(name, query, signal) },
];

export function topicPage(route) {
  const current = TABS.find((tab) => tab.id === route.query.get("tab")) ?? TABS[0];
  const links = TABS.map((tab) =>
    h("a", { href: `#/topics/${route.name}?tab=${tab.id}`, "aria-current": tab === current && "page" }, tab.label),
  );
  return [pageHeader(route.name, "Topics", h("nav.choice", links)), ...current.content(route)];
}

function keySpaceTab({ name, signal }) {
  const errors = errorArea();
  const offline = h("div.notices");
  const stats = h("div.stats");
  const chart = keySpaceChart(signal);
  const ranges = pagedTable({
    Keys: (range) => h("code", range.keys),
    "#Share": (range) => range.share && percent(range.share),
    "Records/s": ({ rate, load }) => (rate == null ? muted("unknown") : meter(load, compact(rate))),
    Writer: (range) => brokerLink(range.writer),
    Followers: (range) => commaSeparated(range.followers.map(brokerLink)),
    "#Segment": (range) => count(range.segment),
    "#First position": (range) => count(range.start),
  });
  const restart = restarter(signal);

  function showWindow(label) {
    const windowSignal = restart();
    let windowMs = WINDOWS_MS[label];
    const measure = async () => analyse(await get(["topics", name, "activity"], { windowMs }, windowSignal));
    async function refresh() {
      let [topic, activity] = await Promise.all([get(["topics", name], {}, windowSignal), measure()]);
      if (label === "Auto" && fittedWindowMs(activity) !== windowMs) {
        windowMs = fittedWindowMs(activity);
        activity = await measure();
      }
      update(offline, topic.offline.length > 0 && offlineNotice(topic));
      update(stats, topicStats(topic, activity, windowMs));
      chart.show(activity);
      ranges.show(withRates(topic.ranges, activity));
    }
    poll({
      signal: windowSignal,
      periodMs: () => Math.min(Math.max(1500, windowMs / 200), 60_000),
      refresh,
      report: errors.report,
    });
  }

  showWindow("Auto");
  const note =
    "Key hashes run down, and each rectangle is a segment. A range splits when it is busy, and merges when it is quiet.";
  return [
    errors.element,
    offline,
    stats,
    card("Key space over time", note, choice(Object.keys(WINDOWS_MS), "Auto", showWindow), chart.element),
    card("Ranges", null, null, ranges.element),
  ];
}

/** Whole minutes that reach back to just before the first record, so that a new topic fills the chart. */
function fittedWindowMs({ totals, toMs }) {
  const first = totals.find((step) => step.count > 0)?.from ?? 0;
  return Math.min(WINDOWS_MS.Auto, MINUTE_MS * Math.ceil((toMs - first + 10_000) / MINUTE_MS));
}

function offlineNotice({ name, offline }) {
  return notice(
    "bad",
    `Offline: ${plural(offline.length, "range")} with two replicas lost.`,
    `Start a lost broker with its disk, and nothing is lost. Otherwise see keel topic describe ${name.startsWith("-") ? "-- " : ""}${name}.`,
  );
}

function topicStats(topic, { segments, changes, totals, fromMs, toMs }, windowMs) {
  const period = `in the last ${duration(Math.min(toMs - fromMs, windowMs))}`;
  const changesOf = (kind) => count(changes.filter((change) => change.kind === kind).length);
  const rate = sum(segments.filter((segment) => segment.active).map((segment) => segment.rate ?? 0));
  return [
    stat("Records a second", count(rate), `${compact(sum(totals.map((step) => step.count)))} ${period}`),
    stat("Ranges", count(topic.ranges.length), `at least ${count(topic.minRanges)}`),
    stat("Splits / merges", [changesOf("split"), muted(" / "), changesOf("merge")], period),
    stat("Size", about(topic.bytesEstimated, bytes(topic.bytes)), plural(topic.sealedSegments, "sealed segment")),
    stat(
      "Retention",
      topic.retentionMs ? duration(topic.retentionMs) : retention(topic),
      topic.retentionMs > 0 && topic.retentionBytes > 0 && `or ${bytes(topic.retentionBytes)}`,
    ),
  ];
}

/** The two requests may fall on either side of a split, so a range may have no activity yet. */
function withRates(ranges, { segments }) {
  const byNumber = new Map(segments.map((segment) => [segment.segment, segment]));
  const highest = Math.max(1, ...ranges.map((range) => byNumber.get(range.segment)?.rate ?? 0));
  return ranges.map((range) => {
    const segment = byNumber.get(range.segment);
    return {
      ...range,
      share: segment && segment.high - segment.low,
      rate: segment?.rate,
      load: segment?.rate / highest,
    };
  });
}
