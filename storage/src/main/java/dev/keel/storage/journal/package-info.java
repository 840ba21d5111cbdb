/**
 * The journal: a run of files that holds, in order, everything the broker has written lately. Each
 * loop's {@link dev.keel.storage.journal.JournalAppender} makes a unit of each turn's entries, the
 * {@link dev.keel.storage.journal.Journal} flushes many units at once, and {@link
 * dev.keel.storage.journal.JournalReplay} reads them back after a crash.
 */
@NullMarked
package dev.keel.storage.journal;

import org.jspecify.annotations.NullMarked;
