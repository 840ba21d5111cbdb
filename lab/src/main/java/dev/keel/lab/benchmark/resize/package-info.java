/** Grows a real cluster, doubles its vnodes and shrinks it again, while a workload runs on it. */
@NullMarked
package dev.keel.lab.benchmark.resize;

import org.jspecify.annotations.NullMarked;
