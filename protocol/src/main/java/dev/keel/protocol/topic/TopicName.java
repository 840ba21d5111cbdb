package dev.keel.protocol.topic;

/** A topic's name, which also decides its vnode. */
public record TopicName(String value) implements Comparable<TopicName> {
  public TopicName {
    NameRules.requireTopic(value);
  }

  @Override
  public String toString() {
    return value;
  }

  @Override
  public int compareTo(TopicName other) {
    return value.compareTo(other.value);
  }
}
