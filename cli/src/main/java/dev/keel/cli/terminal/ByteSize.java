package dev.keel.cli.terminal;

/** The value of a flag that takes a size. */
public record ByteSize(long bytes) {}
