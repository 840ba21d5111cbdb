package dev.keel.lab.bench.judge;

import dev.keel.lab.workload.Cast;

/**
 * What all buckets are judged by.
 *
 * @param clockErrorNanos how far two processes' clocks may differ
 */
record Run(
    Cast cast,
    Layout layout,
    Traces traces,
    Subscriptions subscriptions,
    Commits commits,
    long clockErrorNanos) {}
