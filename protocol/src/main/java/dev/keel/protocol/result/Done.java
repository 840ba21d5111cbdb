package dev.keel.protocol.result;

/** The value of an operation that has nothing to say but that it succeeded. */
public record Done() {
  public static final Done DONE = new Done();
}
