package dev.keel.protocol;

/**
 * Assertions that stay on in production: a process that has broken its own rules must not go on.
 */
public final class Invariant {
  private Invariant() {}

  /** Throws unless {@code holds}. An exception that reaches a broker's loop stops the broker. */
  public static void check(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalStateException("Broken invariant: " + rule);
    }
  }
}
