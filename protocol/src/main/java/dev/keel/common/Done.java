package dev.keel.common;

/** The result of a successful operation that returns no value. */
public record Done() {
  public static final Done DONE = new Done();
}
