package dev.keel.lab.checker;

/** A key of a topic: the unit for which order, ownership and cursors are promised. */
public record TopicKey(String topic, String name) {
  @Override
  public String toString() {
    return topic + "/" + name;
  }
}
