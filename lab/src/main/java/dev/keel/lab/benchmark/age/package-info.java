/**
 * {@code keel-lab age}: fills a broker's storage engine with as many segment copies and sorted
 * files as it would have after some days, with tiny records, and measures it in a new process.
 */
@NullMarked
package dev.keel.lab.benchmark.age;

import org.jspecify.annotations.NullMarked;
