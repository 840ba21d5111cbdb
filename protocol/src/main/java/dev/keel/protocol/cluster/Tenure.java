package dev.keel.protocol.cluster;

/** An unbroken stretch of a disk's life, within which it has lost no flushed write. */
public record Tenure(long value) {
  /** That of a disk which has been unbroken since it was made. Every replica set admits it. */
  public static final Tenure FIRST = new Tenure(0);

  public boolean isAfter(Tenure other) {
    return value > other.value;
  }
}
