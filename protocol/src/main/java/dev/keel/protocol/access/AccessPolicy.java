package dev.keel.protocol.access;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.topic.NameRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator decides about an access token.
 *
 * @param name identifies the token in commands and in the audit log
 * @param bytesPerSecond how much it may produce, and how much it may consume, at each broker; or
 *     {@link #NO_QUOTA}
 * @param owner tokens of one owner share their producers' names, so that one can take over from
 *     another. Null stands for the token's name
 */
public record AccessPolicy(
    String name, List<AccessRule> rules, long bytesPerSecond, @Nullable String owner) {
  public static final long NO_QUOTA = 0;
  public static final int MAX_RULES = 100;

  /** The owner whose producers are those from before the cluster had tokens. */
  public static final String NO_OWNER = "(none)";

  public AccessPolicy {
    NameRules.require("token", name);
    if (owner != null && !owner.equals(NO_OWNER)) {
      NameRules.require("token", owner);
    }
    rules = rules.stream().distinct().toList();
    if (rules.isEmpty() || rules.size() > MAX_RULES) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "Give an access token from 1 to " + MAX_RULES + " rights.");
    }
    if (bytesPerSecond < 0) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, "A quota cannot be negative.");
    }
  }

  public AccessPolicy(String name, List<AccessRule> rules, long bytesPerSecond) {
    this(name, rules, bytesPerSecond, null);
  }

  public String ownerOrName() {
    return owner != null ? owner : name;
  }
}
