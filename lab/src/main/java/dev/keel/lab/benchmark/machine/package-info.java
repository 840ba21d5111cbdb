/** Measures what the machine itself can do, so that a result can be read against its limits. */
@NullMarked
package dev.keel.lab.benchmark.machine;

import org.jspecify.annotations.NullMarked;
