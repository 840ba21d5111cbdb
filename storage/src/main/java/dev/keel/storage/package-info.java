/**
 * A broker's storage engine: a write-ahead log (the journal), a write buffer, sorted files and
 * compaction, like BookKeeper's.
 *
 * <p>Raft log records, segment appends and fences share one journal, and so one fsync. In the
 * background, segment records move from the write buffer into files sorted by segment, and a
 * checkpoint lets the old journal files go. {@link dev.keel.storage.Storage} is the entry point.
 */
@NullMarked
package dev.keel.storage;

import org.jspecify.annotations.NullMarked;
