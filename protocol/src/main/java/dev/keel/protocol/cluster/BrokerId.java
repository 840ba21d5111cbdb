package dev.keel.protocol.cluster;

/** The name that operators know a broker by. It outlives the broker's disk. */
public record BrokerId(String value) {
  @Override
  public String toString() {
    return value;
  }
}
