/**
 * Decides what happened in a run. Generator processes only write down what they saw, each through a
 * {@link dev.keel.lab.benchmark.analysis.TraceRecorder}. Afterwards the {@link
 * dev.keel.lab.benchmark.analysis.RunAnalyzer} walks the schedule for itself and holds the traces
 * against it. Every promise is made key by key, so rows are kept in buckets of keys, and only a few
 * buckets are ever in memory.
 */
@NullMarked
package dev.keel.lab.benchmark.analysis;

import org.jspecify.annotations.NullMarked;
