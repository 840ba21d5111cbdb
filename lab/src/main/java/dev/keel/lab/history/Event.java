package dev.keel.lab.history;

/** A record as applications know it. No two produces of a history send equal events. */
public record Event(Key key, String value) {
  @Override
  public String toString() {
    return key + "=" + value;
  }
}
