/**
 * Sets the results of many runs side by side, as a page and as Markdown. Both show the same tables.
 * No run is discarded, and a system with any run that is not correct has no speed shown.
 */
@NullMarked
package dev.keel.lab.benchmark.report;

import org.jspecify.annotations.NullMarked;
