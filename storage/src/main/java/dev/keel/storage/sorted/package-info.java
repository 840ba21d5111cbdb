/**
 * Files of batches sorted by segment, each covering one span of the broker's history. A file is
 * blocks, each of one segment's batches; pages of an index to the blocks; and a root that indexes
 * the pages. Only the roots of open files are in memory. Large batches may stay in one of the
 * journal's files, which is then the sorted file's annex.
 */
@NullMarked
package dev.keel.storage.sorted;

import org.jspecify.annotations.NullMarked;
