package dev.keel.protocol.cluster;

/** A disk's tenure and flush watermark at the time of an answer. */
public record DiskProgress(Tenure tenure, FlushWatermark flushed) {}
