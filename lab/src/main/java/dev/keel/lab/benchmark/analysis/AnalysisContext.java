package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.workload.Population;

/**
 * The schedule, commits and clock error against which every bucket of keys is checked.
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
