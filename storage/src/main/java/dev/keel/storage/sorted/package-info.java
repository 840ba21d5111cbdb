/**
 * Immutable files of batches sorted by segment, and their compaction. Each file covers one span of
 * the broker's appends, and has a two-level index: blocks, each of one segment's batches; index
 * pages; and a root that indexes the pages. Only the roots of open files are in memory. Large
 * batches may stay in a retained journal file, into which the index then points.
 */
@NullMarked
package dev.keel.storage.sorted;

import org.jspecify.annotations.NullMarked;
