package dev.keel.protocol.group;

import dev.keel.protocol.topic.Names;

/** A group's name, which also decides its vnode. */
public record GroupName(String value) {
  public GroupName {
    Names.require("group", value);
  }

  @Override
  public String toString() {
    return value;
  }
}
