package dev.keel.protocol.access;

import dev.keel.protocol.Tag;
import java.util.Locale;

/** What an access token may do with a topic, a group or the cluster. */
public enum Right {
  /** See that it exists, with its settings and its state. Every other right implies this one. */
  @Tag(0)
  DESCRIBE,
  @Tag(1)
  PRODUCE,
  /** Read a topic, or be a member of a group. */
  @Tag(2)
  CONSUME,
  /** Create, change and delete. It implies neither {@link #PRODUCE} nor {@link #CONSUME}. */
  @Tag(3)
  ADMIN;

  boolean implies(Right other) {
    return this == other || other == DESCRIBE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
