package dev.keel.storage.journal;

import java.util.List;

/**
 * A list of journal entries that survives a crash atomically, with its file and sequence number.
 */
public record JournalUnit(JournalFileStart file, long number, List<JournalEntry> entries) {}
