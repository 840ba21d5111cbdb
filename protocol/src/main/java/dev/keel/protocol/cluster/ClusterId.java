package dev.keel.protocol.cluster;

import java.util.HexFormat;

/** Drawn at random when a cluster is founded, so that two clusters are never mistaken for one. */
public record ClusterId(long value) {
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }
}
