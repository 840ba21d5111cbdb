package dev.keel.protocol.topic;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import org.jspecify.annotations.Nullable;

/**
 * The rule for names of topics and groups, which keeps them safe in URLs, shells and file names.
 */
public final class NameRules {
  private static final int MAX_LENGTH = 200;

  private NameRules() {}

  /** For the owner of an access token, as a request names it. A broker's own are no valid names. */
  public static void requireOwner(@Nullable String owner) {
    if (owner != null && owner.length() > MAX_LENGTH) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, "The owner's name is too long.");
    }
  }

  /** Throws a {@link KeelException} unless {@code name} will do for a {@code kind} of thing. */
  public static void require(String kind, String name) {
    boolean valid =
        !name.isEmpty() && name.length() <= MAX_LENGTH && isLetterOrDigit(name.charAt(0));
    for (int i = 1; valid && i < name.length(); i++) {
      valid = isLetterOrDigit(name.charAt(i)) || "._-".indexOf(name.charAt(i)) >= 0;
    }
    if (!valid) {
      String shown = name.length() > 40 ? name.substring(0, 40) + "..." : name;
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST,
          "'%s' cannot name a %s: use up to %d letters, digits, '.', '_' and '-', starting with a letter or digit."
              .formatted(shown, kind, MAX_LENGTH));
    }
  }

  private static boolean isLetterOrDigit(char c) {
    return c < 128 && Character.isLetterOrDigit(c);
  }
}
