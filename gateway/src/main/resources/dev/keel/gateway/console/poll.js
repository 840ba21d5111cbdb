// Repeats a request without overloading the cluster.

const MAX_BACKOFF_MS = 30_000;

/**
 * Runs `refresh` until the signal aborts: one call at a time, none in a hidden tab, and less often if calls are slow.
 * `report` gets each call's error, or null. An access token's rights never change, so FORBIDDEN ends it.
 */
export async function poll({ signal, periodMs, refresh, report }) {
  while (!signal.aborted) {
    const began = performance.now();
    const error = await refresh().then(
      () => null,
      (thrown) => thrown,
    );
    if (signal.aborted) return;
    report(error);
    if (error?.code === "FORBIDDEN") return;
    await pause(Math.max(periodMs(), Math.min(5 * (performance.now() - began), MAX_BACKOFF_MS)));
  }
}

/** Waits for this long, and then until the tab is visible. */
export async function pause(millis) {
  await new Promise((resolve) => setTimeout(resolve, millis));
  while (document.hidden) {
    await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}

/** Gives a function that aborts the signal that it last returned, and returns a new one. All end with `parent`. */
export function restarter(parent) {
  let current;
  return () => {
    current?.abort();
    current = new AbortController();
    return AbortSignal.any([parent, current.signal]);
  };
}
