package dev.keel.protocol.access;

import dev.keel.protocol.Tag;
import java.util.Locale;

/** What a {@link Right} applies to. */
public enum ResourceType {
  @Tag(0)
  TOPIC,
  @Tag(1)
  GROUP,
  /** The brokers, the vnodes and the access tokens. A right on it covers every topic and group. */
  @Tag(2)
  CLUSTER;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
