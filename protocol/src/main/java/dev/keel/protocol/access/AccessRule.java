package dev.keel.protocol.access;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import java.util.Locale;

/** A right that an access token has on some topics, on some groups, or on the cluster. */
public record AccessRule(Right right, ResourceType type, NamePattern names) {
  public AccessRule {
    boolean meaningful =
        switch (type) {
          case TOPIC -> true;
          case GROUP -> right != Right.PRODUCE;
          case CLUSTER ->
              (right == Right.DESCRIBE || right == Right.ADMIN) && names.equals(NamePattern.ALL);
        };
    if (!meaningful) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "There is no right to " + right + " on such a " + type + ".");
    }
  }

  /** {@code pattern} is a name, or a prefix that ends with {@code *}. */
  public static AccessRule topics(Right right, String pattern) {
    return new AccessRule(right, ResourceType.TOPIC, NamePattern.parse(pattern));
  }

  public static AccessRule groups(Right right, String pattern) {
    return new AccessRule(right, ResourceType.GROUP, NamePattern.parse(pattern));
  }

  public static AccessRule cluster(Right right) {
    return new AccessRule(right, ResourceType.CLUSTER, NamePattern.ALL);
  }

  /**
   * Reads what {@link #toString} wrote, such as {@code produce:topic:port.*} or {@code
   * admin:cluster}.
   */
  public static AccessRule parse(String text) {
    if (!text.matches("(describe|produce|consume|admin):(cluster|(topic|group):.+)")) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST,
          "Give a right such as produce:topic:arrivals, consume:group:billing.* or admin:cluster.");
    }
    String[] parts = text.split(":", 3);
    return new AccessRule(
        Right.valueOf(parts[0].toUpperCase(Locale.ROOT)),
        ResourceType.valueOf(parts[1].toUpperCase(Locale.ROOT)),
        parts.length == 3 ? NamePattern.parse(parts[2]) : NamePattern.ALL);
  }

  public boolean allows(Permission permission) {
    return right.implies(permission.right())
        && appliesTo(permission.type())
        && names.matches(permission.name());
  }

  public boolean appliesTo(ResourceType other) {
    return type == other || type == ResourceType.CLUSTER;
  }

  @Override
  public String toString() {
    return type == ResourceType.CLUSTER ? right + ":" + type : right + ":" + type + ":" + names;
  }
}
