package dev.keel.protocol.cluster;

/**
 * Lets a process continue its predecessor's {@link Tenure}, if its disk has all that the
 * predecessor ever reported as flushed. It has exactly one copy, which is only ever in memory, so
 * no snapshot or backup can bring an old one back.
 */
public record ContinuityProof(Tenure tenure, FlushWatermark flushed) {}
