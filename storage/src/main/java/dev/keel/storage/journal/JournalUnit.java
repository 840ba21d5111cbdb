package dev.keel.storage.journal;

import java.util.List;

/** Entries that survive a crash together or not at all, and where in the journal they are. */
public record JournalUnit(JournalFileStart file, long number, List<JournalEntry> entries) {}
