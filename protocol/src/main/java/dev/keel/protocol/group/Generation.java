package dev.keel.protocol.group;

/**
 * A group's generation, which rises with each change of members or assignment. No value is used
 * twice.
 */
public record Generation(long value) {
  public static final Generation NONE = new Generation(0);

  public Generation next() {
    return new Generation(value + 1);
  }

  public boolean isAfter(Generation other) {
    return value > other.value;
  }
}
