/**
 * A long run with retention on, which shows whether brokers grow. It borrows a workload's
 * population and schedule, but records nothing and so checks no promise: that is left to the chaos
 * run.
 */
@NullMarked
package dev.keel.lab.benchmark.soak;

import org.jspecify.annotations.NullMarked;
