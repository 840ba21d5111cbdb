package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.workload.Population;

/**
 * What all buckets are judged by.
 *
 * @param clockErrorNanos how far two processes' clocks may differ
 */
record AnalysisContext(
    Population population,
    TraceLayout layout,
    Traces traces,
    SubscriptionIndex subscriptions,
    CommitIndex commits,
    long clockErrorNanos) {}
