package dev.keel.protocol.cluster;

/**
 * How much of a disk's journal (WAL) was flushed. A disk that has since lost any of that must not
 * go on under its identity.
 *
 * @param boot the run that flushed it; two copies of one disk count alike, but share no later boot
 * @param units how many of the journal's units were flushed, counted for the life of the disk
 */
public record FlushWatermark(DiskId disk, Boot boot, long units) {}
