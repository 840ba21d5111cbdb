/**
 * The journal, which is the write-ahead log (WAL) for all of a broker's writes. Each loop's {@link
 * dev.keel.storage.journal.JournalAppender} makes an atomic unit of each turn's entries, the {@link
 * dev.keel.storage.journal.Journal} writes many units with one fsync, and {@link
 * dev.keel.storage.journal.JournalReplay} reads them back after a crash.
 */
@NullMarked
package dev.keel.storage.journal;

import org.jspecify.annotations.NullMarked;
