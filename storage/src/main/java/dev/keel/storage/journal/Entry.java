package dev.keel.storage.journal;

/** One thing that the journal remembers. */
public sealed interface Entry permits LedgerWrite, Change {}
