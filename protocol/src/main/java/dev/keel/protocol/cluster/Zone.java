package dev.keel.protocol.cluster;

/** A failure domain, such as an availability zone or a rack: its brokers may all fail at once. */
public record Zone(String value) {
  @Override
  public String toString() {
    return value;
  }
}
