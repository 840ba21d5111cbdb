package dev.keel.runtime;

/**
 * What the file system knows of a file that no copy of it shares. A copy of the whole volume does.
 *
 * @param changedNanos when the file, or its owner or mode, last changed. No program can set it
 */
public record FileStamp(long inode, long changedNanos) {}
