package dev.keel.protocol.topic;

/** A topic's name, which also decides its vnode. */
public record TopicName(String value) {
  public TopicName {
    NameRules.require("topic", value);
  }

  @Override
  public String toString() {
    return value;
  }
}
