package dev.keel.protocol.cluster;

import java.util.HexFormat;

/**
 * A cluster's identity, drawn at random when it is initialized, so that two clusters are never
 * mistaken for one. It changes at a {@linkplain ClusterLineage fork}.
 */
public record ClusterId(long value) {
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }
}
