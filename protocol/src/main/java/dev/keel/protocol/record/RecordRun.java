package dev.keel.protocol.record;

import dev.keel.common.Bytes;

/** Packed records at consecutive positions, as a reader gets them: a batch, or part of one. */
public record RecordRun(long position, int count, long timestampMillis, Bytes records) {}
