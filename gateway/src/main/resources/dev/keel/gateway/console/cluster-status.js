// One poll of the cluster's status, shared by the sidebar and all pages.

import { get } from "./api.js";
import { count, sum } from "./format.js";
import { poll } from "./poll.js";

const listeners = new Set();
let cluster = null;
let failure = null;

/** The period for requests that go to every vnode: 3 s, or longer in a large cluster. */
export const clusterWidePeriodMs = () => Math.max(3000, 20 * (cluster?.vnodes.length ?? 0));

/** Calls the listener with the last status, which may be null, and the last poll's error: now, and after each poll. */
export function watchCluster(signal, listener) {
  listeners.add(listener);
  signal.addEventListener("abort", () => listeners.delete(listener));
  listener(cluster, failure);
}

export function startClusterPoll(signal) {
  poll({
    signal,
    periodMs: clusterWidePeriodMs,
    refresh: async () => (cluster = await get(["cluster"], {}, signal)),
    report(error) {
      failure = error;
      listeners.forEach((listener) => listener(cluster, failure));
    },
  });
}

/** How many topics or groups there are. A vnode without a leader gives no count, which is not a count of 0. */
export function total({ vnodes }, field) {
  const counts = vnodes.map((vnode) => vnode[field]).filter(Number.isInteger);
  if (counts.length === 0) return "?";
  return count(sum(counts)) + (counts.length < vnodes.length ? "+" : "");
}

export const isUp = (broker) => broker.up && !broker.unresponsive;

/** A tone and a word. */
export function stateOf(broker) {
  if (!broker.up) return ["bad", broker.lost ? "lost" : "down"];
  if (broker.unresponsive) return ["bad", "not answering"];
  if (broker.full) return ["bad", "disk full"];
  if (broker.degraded) return ["warning", "degraded"];
  if (broker.draining) return ["warning", "draining"];
  return broker.lost ? ["warning", "rejoining"] : ["good", "up"];
}

const COLLATOR = new Intl.Collator("en", { numeric: true });

export const sortedById = (brokers) => brokers.toSorted((a, b) => COLLATOR.compare(a.id, b.id));
