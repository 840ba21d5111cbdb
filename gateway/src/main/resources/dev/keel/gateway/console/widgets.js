// The parts that pages share.

import { h, update } from "./dom.js";
import { count } from "./format.js";

export const PAGE_SIZE = 50;

export const topicLink = (name) => h("a.name-link", { href: `#/topics/${encodeURIComponent(name)}` }, name);

export const groupLink = (name) => h("a.name-link", { href: `#/groups/${encodeURIComponent(name)}` }, name);

export const brokerLink = (id) =>
  id ? h("a.quiet", { href: `#/brokers?id=${encodeURIComponent(id)}` }, id) : muted("none");

export const muted = (...children) => h("span.muted", ...children);

export const commaSeparated = (items) => items.map((item, index) => [index > 0 && ", ", item]);

/** `tone` is good, warning, bad or neutral. */
export const badge = (tone, text) => h(`span.badge.${tone}`, text);

export function pageHeader(title, parent, ...actions) {
  document.title = `${title} · Keel`;
  const crumb = parent && [h("a", { href: `#/${parent.toLowerCase()}` }, parent), muted("/")];
  return h("header", h("h1", crumb, title), h("div.actions", actions));
}

export const card = (title, note, actions, ...body) =>
  h(
    "section.card",
    h("div.card-head", h("div", h("h2", title), note && h("p", note)), h("div.actions", actions)),
    body,
  );

export const stat = (label, value, note) =>
  h("div.stat", h("div.label", label), h("div.value", value), h("div.note", note));

export const notice = (tone, title, advice) => h(`div.notice.${tone}`, h("strong", title), advice && h("span", advice));

export const empty = (text) => h("div.empty", text);

export const meter = (fraction, text, tone = "accent") =>
  h(
    "span.meter",
    h("span.track", h(`span.fill.${tone}`, { style: { width: `${100 * Math.min(1, fraction)}%` } })),
    h("span.figure", text),
  );

/** `columns` maps each heading to a function that gives a row's cell. A heading that begins with # is of numbers. */
export function table(columns, rows, emptyText) {
  if (rows.length === 0) return empty(emptyText);
  const cells = (tag, content) =>
    Object.entries(columns).map(([heading, cell]) =>
      h(heading.startsWith("#") ? `${tag}.number` : tag, content(heading, cell)),
    );
  return h(
    "div.scroller",
    h(
      "table",
      h(
        "thead",
        h(
          "tr",
          cells("th", (heading) => heading.replace("#", "")),
        ),
      ),
      h(
        "tbody",
        rows.map((row) =>
          h(
            "tr",
            cells("td", (_, cell) => cell(row)),
          ),
        ),
      ),
    ),
  );
}

/** `previous` and `next` are click handlers, or false if there is no such page. */
export function pager({ first, shown, total, previous, next }) {
  const button = (text, onclick) => h("button", { onclick, disabled: !onclick }, text);
  return h(
    "div.pager",
    muted(shown > 0 && `${count(first + 1)}–${count(first + shown)} of ${count(total)}`),
    (previous || next) && h("div.actions", button("Previous", previous), button("Next", next)),
  );
}

/** A table that shows a page at a time of rows that the browser already has. */
export function pagedTable(columns, emptyText) {
  const element = h("div", empty("Loading…"));
  let first = 0;
  function show(rows) {
    if (first >= rows.length) first = 0;
    const page = rows.slice(first, first + PAGE_SIZE);
    const moveBy = (offset) => () => {
      first += offset;
      show(rows);
    };
    update(
      element,
      table(columns, page, emptyText),
      rows.length > PAGE_SIZE &&
        pager({
          first,
          shown: page.length,
          total: rows.length,
          previous: first > 0 && moveBy(-PAGE_SIZE),
          next: first + PAGE_SIZE < rows.length && moveBy(PAGE_SIZE),
        }),
    );
  }
  return { element, show };
}

export function searchBox(placeholder, value, onChange) {
  let timer;
  const oninput = (event) => {
    clearTimeout(timer);
    timer = setTimeout(() => onChange(event.target.value.trim()), 200);
  };
  return h("input", { type: "search", placeholder, "aria-label": placeholder, value, spellcheck: "false", oninput });
}

/** Buttons of which one is pressed. */
export function choice(labels, chosen, onChoose) {
  const element = h("div.choice");
  function show(pressed) {
    const button = (label) =>
      h(
        "button",
        {
          "aria-pressed": String(label === pressed),
          onclick: () => {
            show(label);
            onChoose(label);
          },
        },
        label,
      );
    update(element, labels.map(button));
  }
  show(chosen);
  return element;
}

/** Where a poll reports its errors. What the page last showed stays below it, unless its topic or group is gone. */
export function errorArea() {
  const element = h("div", { role: "alert" });
  function report(error) {
    const missing = error?.code === "NO_SUCH_TOPIC" || error?.code === "NO_SUCH_GROUP";
    element.classList.toggle("missing", missing);
    const retrying = !missing && error?.code !== "FORBIDDEN";
    update(
      element,
      error && notice("bad", error.message, retrying && "Retrying. Anything shown below is out of date."),
    );
  }
  return { element, report };
}
