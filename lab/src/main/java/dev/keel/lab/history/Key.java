package dev.keel.lab.history;

/** A key of a topic: the unit for which order, ownership and cursors are promised. */
public record Key(String topic, String name) {
  @Override
  public String toString() {
    return topic + "/" + name;
  }
}
