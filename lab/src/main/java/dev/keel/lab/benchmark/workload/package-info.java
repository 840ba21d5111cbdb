/**
 * Workload files, as {@code workloads/README.md} defines them, and all that follows from one: the
 * {@code Population} of topics, feeds and members, and the {@code Arrivals} of events. Both are
 * pure functions of the file and its seed. Times are nanoseconds from the start of the first phase.
 */
@NullMarked
package dev.keel.lab.benchmark.workload;

import org.jspecify.annotations.NullMarked;
