package dev.keel.protocol.topic;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import org.jspecify.annotations.Nullable;

/** The rules for names, which keep them safe in URLs, shells and log lines. */
public final class NameRules {
  private static final int MAX_LENGTH = 200;
  private static final int MAX_TOPIC_LENGTH = 249;

  private NameRules() {}

  /** For the owner of an access token, as a request names it. A broker's own are no valid names. */
  public static void requireOwner(@Nullable String owner) {
    if (owner != null && owner.length() > MAX_LENGTH) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, "The owner's name is too long.");
    }
  }

  /** Throws a {@link KeelException} unless {@code name} will do for a group or a token. */
  public static void require(String kind, String name) {
    if (!isPlain(name, MAX_LENGTH) || !isLetterOrDigit(name.charAt(0))) {
      throw refusal(kind, name, MAX_LENGTH, ", starting with a letter or digit");
    }
  }

  /** A topic may have any name that Kafka allows. */
  public static void requireTopic(String name) {
    if (!isPlain(name, MAX_TOPIC_LENGTH) || name.equals(".") || name.equals("..")) {
      throw refusal("topic", name, MAX_TOPIC_LENGTH, ", but not '.' or '..' alone");
    }
  }

  /** For all or the beginning of the name of a topic or a group. */
  public static void requirePrefix(String prefix) {
    if (!isPlain(prefix, MAX_TOPIC_LENGTH)) {
      throw refusal("topic or group", prefix, MAX_TOPIC_LENGTH, "");
    }
  }

  private static boolean isPlain(String name, int maxLength) {
    boolean plain = !name.isEmpty() && name.length() <= maxLength;
    for (int i = 0; plain && i < name.length(); i++) {
      plain = isLetterOrDigit(name.charAt(i)) || "._-".indexOf(name.charAt(i)) >= 0;
    }
    return plain;
  }

  private static KeelException refusal(String kind, String name, int maxLength, String proviso) {
    String shown = name.length() > 40 ? name.substring(0, 40) + "..." : name;
    return KeelException.refused(
        ErrorCode.BAD_REQUEST,
        "'%s' cannot name a %s: use up to %d letters, digits, '.', '_' and '-'%s."
            .formatted(shown, kind, maxLength, proviso));
  }

  private static boolean isLetterOrDigit(char c) {
    return c < 128 && Character.isLetterOrDigit(c);
  }
}
