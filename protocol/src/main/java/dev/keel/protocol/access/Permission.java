package dev.keel.protocol.access;

/** A right on one resource, which an operation needs. The cluster's name is empty. */
public record Permission(Right right, ResourceType type, String name) {
  public static Permission topic(Right right, String topic) {
    return new Permission(right, ResourceType.TOPIC, topic);
  }

  public static Permission group(Right right, String group) {
    return new Permission(right, ResourceType.GROUP, group);
  }

  public static Permission cluster(Right right) {
    return new Permission(right, ResourceType.CLUSTER, "");
  }

  @Override
  public String toString() {
    return type == ResourceType.CLUSTER
        ? right + " on the cluster"
        : right + " on " + type + " '" + name + "'";
  }
}
