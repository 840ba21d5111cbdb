/** What came of a run, and its forms for people and for scripts. */
@NullMarked
package dev.keel.lab.benchmark.result;

import org.jspecify.annotations.NullMarked;
