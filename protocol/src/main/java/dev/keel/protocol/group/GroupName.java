package dev.keel.protocol.group;

import dev.keel.protocol.topic.NameRules;

/** A consumer group's name, which also decides its vnode. */
public record GroupName(String value) implements Comparable<GroupName> {
  public GroupName {
    NameRules.require("group", value);
  }

  @Override
  public String toString() {
    return value;
  }

  @Override
  public int compareTo(GroupName other) {
    return value.compareTo(other.value);
  }
}
