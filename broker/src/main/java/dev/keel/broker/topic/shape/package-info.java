/**
 * Splits and merges ranges automatically: {@code LoadHistory} keeps the recent load, {@code
 * SplitMergePolicy} decides, and {@code AutoSplitMerge} starts the seals.
 */
@NullMarked
package dev.keel.broker.topic.shape;

import org.jspecify.annotations.NullMarked;
