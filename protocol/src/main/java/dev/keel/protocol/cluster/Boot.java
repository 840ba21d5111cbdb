package dev.keel.protocol.cluster;

/** One run of a broker's process. A later run on the same disk has a higher value. */
public record Boot(long value) {}
