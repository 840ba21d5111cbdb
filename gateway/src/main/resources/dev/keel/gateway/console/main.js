// The sidebar, and the choice of a page by the URL's fragment.

import { unauthenticated } from "./api.js";
import { brokersPage } from "./brokers.js";
import { startClusterPoll, total, watchCluster } from "./cluster-status.js";
import { h, svg, update } from "./dom.js";
import { count, plural } from "./format.js";
import { groupPage } from "./group.js";
import { groupsPage } from "./groups.js";
import { overviewPage } from "./overview.js";
import { restarter } from "./poll.js";
import { savedToken, signInPage, signOut } from "./sign-in.js";
import { topicPage } from "./topic.js";
import { topicsPage } from "./topics.js";
import { badge } from "./widgets.js";

const SECTIONS = [
  {
    path: "",
    label: "Overview",
    list: overviewPage,
    icon: "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18zm0 5a4 4 0 1 0 0 8 4 4 0 0 0 0-8z",
  },
  {
    path: "brokers",
    label: "Brokers",
    list: brokersPage,
    size: (cluster) => count(cluster.brokers.length),
    icon: "M4 4h16v6H4zM4 14h16v6H4zM8 7h.01M8 17h.01",
  },
  {
    path: "topics",
    label: "Topics",
    list: topicsPage,
    detail: topicPage,
    size: (cluster) => total(cluster, "topics"),
    icon: "M3 12h6l4-6h8M9 12l4 6h8",
  },
  {
    path: "groups",
    label: "Groups",
    list: groupsPage,
    detail: groupPage,
    size: (cluster) => total(cluster, "groups"),
    icon: "M9 4a3.5 3.5 0 1 0 0 7 3.5 3.5 0 0 0 0-7zM3 20a6 6 0 0 1 12 0M16 4.5a3.5 3.5 0 0 1 0 6M18 15a6 6 0 0 1 3 5",
  },
];

const session = new AbortController();
const lifetime = session.signal;
const leavePage = restarter(lifetime);

function showPage() {
  const [path, search] = location.hash.split("?");
  const [, first, name] = path.split("/");
  const section = SECTIONS.find((each) => each.path === first) ?? SECTIONS[0];
  const signal = leavePage();
  const page = (name && section.detail) || section.list;
  document.getElementById("page").replaceChildren(...page({ name, query: new URLSearchParams(search), signal }));
  scrollTo(0, 0);
  watchCluster(signal, (cluster, error) => showSidebar(section, cluster, error));
}

function showSidebar(current, cluster, error) {
  update(
    document.getElementById("navigation"),
    SECTIONS.map((section) =>
      h(
        "a",
        { href: `#/${section.path}`, "aria-current": section === current && "page" },
        svg("svg", { viewBox: "0 0 24 24" }, svg("path", { d: section.icon })),
        section.label,
        cluster && section.size && h("small", section.size(cluster)),
      ),
    ),
  );
  update(
    document.getElementById("cluster-summary"),
    h("a", { href: "#/" }, health(cluster, error)),
    h("small", location.host),
    savedToken() && h("button", { onclick: signOut }, "Sign out"),
  );
}

function health(cluster, error) {
  if (error) return badge("bad", "No status");
  if (!cluster) return badge("neutral", "Connecting");
  if (cluster.problems.length === 0) return badge("good", "Healthy");
  return badge(cluster.serving ? "warning" : "bad", plural(cluster.problems.length, "problem"));
}

unauthenticated.then((refusal) => {
  session.abort();
  update(document.getElementById("navigation"));
  update(document.getElementById("cluster-summary"), h("small", location.host));
  document.getElementById("page").replaceChildren(...signInPage(refusal));
});
addEventListener("hashchange", showPage, { signal: lifetime });
startClusterPoll(lifetime);
showPage();
