package dev.keel.protocol.access;

import dev.keel.protocol.topic.NameRules;
import java.util.List;

/** One name of a topic or a group, or every name with a prefix. */
public record NamePattern(String text, boolean prefix) {
  public static final NamePattern ALL = new NamePattern("", true);

  public NamePattern {
    if (!(prefix && text.isEmpty())) {
      NameRules.requirePrefix(text);
    }
  }

  /** Reads a name, or a prefix that ends with {@code *}. */
  public static NamePattern parse(String pattern) {
    return pattern.endsWith("*")
        ? new NamePattern(pattern.substring(0, pattern.length() - 1), true)
        : new NamePattern(pattern, false);
  }

  public static boolean anyMatches(List<NamePattern> patterns, String name) {
    return patterns.stream().anyMatch(pattern -> pattern.matches(name));
  }

  public boolean matches(String name) {
    return prefix ? name.startsWith(text) : name.equals(text);
  }

  @Override
  public String toString() {
    return prefix ? text + "*" : text;
  }
}
