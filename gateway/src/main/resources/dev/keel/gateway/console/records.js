// A topic's records: a live tail, or pages from an earlier place. It reads outside any group, and commits nothing.

import { get } from "./api.js";
import { h, update } from "./dom.js";
import { count, preciseClock } from "./format.js";
import { pause, restarter } from "./poll.js";
import { badge, card, choice, errorArea, searchBox } from "./widgets.js";

const MAX_ROWS = 100;
const PREVIEW_CHARS = 300;
const DETAIL_CHARS = 20_000;
const TAIL_PERIOD_MS = 400;
const RETRY_MS = 2000;

export function recordsTab({ name, signal }) {
  const errors = errorArea();
  const state = h("div.actions");
  const rows = h("div.records");
  const restart = restarter(signal);
  const read = (from, waitMs, signal) =>
    get(["topics", name, "records"], { from, waitMs, max: MAX_ROWS, skipExpired: true }, signal);
  let filter = "";
  let pauseTail = null;
  let reload;

  const toRows = (records) =>
    records
      .filter((record) => `${record.key ?? ""}\n${record.value ?? ""}`.includes(filter))
      .map((record) => recordRow(record, () => pauseTail?.()));

  /** A full page means that the tail is behind. It then skips to the end, so its cost does not grow with the topic's rate. */
  async function tail() {
    const tailSignal = restart();
    pauseTail = () => {
      restart();
      update(state, badge("neutral", "Paused"), h("button", { onclick: tail }, "Resume"));
    };
    let from = "latest";
    let skipped = false;
    for (let waitMs = 0; !tailSignal.aborted; waitMs = 10_000) {
      try {
        const { records, cursor } = await read(from, waitMs, tailSignal);
        const behind = records.length === MAX_ROWS;
        skipped ||= behind;
        from = behind ? "latest" : cursor;
        rows.prepend(...toRows(records.toReversed()));
        [...rows.children].slice(MAX_ROWS).forEach((row) => row.remove());
        update(
          state,
          badge("good", skipped ? "Live, skipping records to keep up" : "Live"),
          h("button", { onclick: pauseTail }, "Pause"),
        );
        errors.report(null);
        await pause(TAIL_PERIOD_MS);
      } catch (error) {
        if (tailSignal.aborted) return;
        if (error.code === "INVALID_CURSOR") from = "latest";
        errors.report(error);
        if (error.code === "FORBIDDEN") return;
        await pause(RETRY_MS);
      }
    }
  }

  async function showPage(from) {
    const pageSignal = restart();
    pauseTail = null;
    while (!pageSignal.aborted) {
      try {
        const { records, cursor } = await read(from, 1000, pageSignal);
        rows.replaceChildren(...toRows(records));
        update(
          state,
          badge("neutral", `${count(records.length)} read`),
          h("button", { onclick: () => showPage(cursor) }, "Next"),
        );
        errors.report(null);
        reload = () => showPage(from);
        return;
      } catch (error) {
        if (!pageSignal.aborted) errors.report(error);
        if (error.code === "FORBIDDEN") return;
        await pause(RETRY_MS);
      }
    }
  }

  function startTail() {
    rows.replaceChildren();
    reload = startTail;
    tail();
  }

  const starts = {
    Live: startTail,
    "5 min ago": () => showPage(new Date(Date.now() - 300_000).toISOString()),
    Earliest: () => showPage("earliest"),
  };
  const actions = [
    state,
    searchBox("Filter by key or value", "", (text) => {
      filter = text;
      reload();
    }),
    choice(Object.keys(starts), "Live", (label) => starts[label]()),
  ];
  startTail();
  const headings = h("div.record-columns.headings", h("span", "Time"), h("span", "Key"), h("span", "Value"));
  return [errors.element, card("Records", "Click one to see all of it.", actions, headings, rows)];
}

function recordRow(record, onOpen) {
  const row = h(
    "details.record",
    h(
      "summary.record-columns",
      { onclick: onOpen },
      h("span.muted", preciseClock(record.timestamp)),
      h("span.key", content(record.key, record.keyBase64, PREVIEW_CHARS)),
      h("span.value", valueOf(record, PREVIEW_CHARS)),
    ),
  );
  const fields = [
    ["Id", record.id],
    ["Time", new Date(record.timestamp).toISOString()],
    ...(record.eventTime === undefined ? [] : [["Event time", eventTimeOf(record)]]),
    ["Key", content(record.key, record.keyBase64, DETAIL_CHARS)],
    ["Value", valueOf(record, DETAIL_CHARS)],
    ...(record.headerList ?? [])
      .slice(0, MAX_ROWS)
      .map(({ name, value, valueBase64 }) => [`Header ${name}`, content(value, valueBase64, PREVIEW_CHARS)]),
  ];
  row.append(
    h(
      "dl",
      fields.map(([name, value]) => [h("dt", name), h("dd", value)]),
    ),
  );
  return row;
}

function valueOf(record, maxChars) {
  return record.tombstone ? badge("neutral", "tombstone") : content(record.value, record.valueBase64, maxChars);
}

/** A producer may give any number, also one that no date has. */
function eventTimeOf({ eventTime }) {
  return new Date(eventTime).toJSON() ?? `about ${eventTime.toExponential(3)} ms`;
}

function content(text, base64, maxChars) {
  const whole = text ?? base64;
  if (whole === undefined) return badge("neutral", "null");
  return [
    text === undefined && badge("neutral", "base64"),
    highlighted(whole.slice(0, maxChars)),
    whole.length > maxChars && h("span.muted", ` … ${count(whole.length - maxChars)} more characters`),
  ];
}

/** Colours short text that looks like JSON. It does not parse it, since that would round large numbers. */
function highlighted(text) {
  if (text.length > PREVIEW_CHARS || !/^\s*[[{]/.test(text)) return text;
  return text.split(/("(?:\\.|[^"\\])*":?|-?\d[\d.eE+-]*)/).map((token, index) => {
    if (index % 2 === 0) return token;
    return h(`span.${token.endsWith(":") ? "json-name" : token.startsWith('"') ? "json-text" : "json-number"}`, token);
  });
}
