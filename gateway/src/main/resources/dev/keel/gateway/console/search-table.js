// A table of topics or groups. The brokers search, sort and page it, so the browser holds only one page.

import { get } from "./api.js";
import { clusterWidePeriodMs } from "./cluster-status.js";
import { h, update } from "./dom.js";
import { count, plural } from "./format.js";
import { poll, restarter } from "./poll.js";
import { card, empty, errorArea, notice, PAGE_SIZE, pager, searchBox, table } from "./widgets.js";

/** `kind` is topics or groups, `filter` holds further query fields, and `columnsFor` takes a page's hits. */
export function searchTable({ kind, title, note, filter, columnsFor, query, signal }) {
  const errors = errorArea();
  const body = h("div", empty("Loading…"));
  const restart = restarter(signal);

  /** `afters` holds the `next` of each page before this one. */
  function showPage(text, afters) {
    const pageSignal = restart();
    async function refresh() {
      const page = await get(["search", kind], { ...filter, text, after: afters.at(-1), limit: PAGE_SIZE }, pageSignal);
      const first = afters.length * PAGE_SIZE;
      update(
        body,
        h("div.notices", caveats(page, kind)),
        table(columnsFor(page.hits), page.hits, text ? `No ${kind} match “${text}”.` : `No ${kind} were found.`),
        pager({
          first,
          shown: page.hits.length,
          total: page.matches,
          previous: first > 0 && (() => showPage(text, afters.slice(0, -1))),
          next: page.next && first + PAGE_SIZE !== page.matches && (() => showPage(text, [...afters, page.next])),
        }),
      );
    }
    poll({ signal: pageSignal, periodMs: clusterWidePeriodMs, refresh, report: errors.report });
  }

  const search = searchBox(`Search ${kind}`, query.get("text"), (text) => {
    if (signal.aborted) return;
    query.set("text", text);
    history.replaceState(null, "", `${location.hash.split("?")[0]}?${query}`);
    showPage(text, []);
  });
  showPage(query.get("text"), []);
  return [errors.element, card(title, note, search, body)];
}

/** Says what an answer leaves out. */
export function caveats({ unavailableVnodes, unsampled }, kind) {
  return [
    unavailableVnodes > 0 &&
      notice(
        "warning",
        `${plural(unavailableVnodes, "vnode")} did not answer.`,
        `Their ${kind} are missing from this list.`,
      ),
    unsampled > 0 &&
      notice(
        "neutral",
        `The lag of ${count(unsampled)} of these groups is not known yet.`,
        "Coordinators measure their groups in rotation while this page is open.",
      ),
  ];
}
