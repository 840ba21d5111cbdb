package dev.keel.common;

/**
 * An opaque place in one or more topics. An application commits a cursor, starts reading from it,
 * or saves its text. No split, merge or broker failure makes a cursor wrong.
 */
public interface Cursor {
  /** URL-safe text, which {@code Start.parse} and the HTTP API accept. */
  @Override
  String toString();
}
