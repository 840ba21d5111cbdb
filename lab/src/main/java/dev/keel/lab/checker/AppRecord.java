package dev.keel.lab.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/**
 * A record as applications know it. Two produces send equal events only if one repeats the other,
 * under a producer's name. Any long or binary part may be given as {@code #LENGTH:HASH}.
 */
public record AppRecord(TopicKey key, String value) {
  private static final Pattern LENGTH = Pattern.compile("#(\\d{1,10}):");

  /** No fewer than the record had. */
  long bytes() {
    String text = key.name() + value;
    return text.getBytes(UTF_8).length
        + LENGTH.matcher(text).results().mapToLong(part -> Long.parseLong(part.group(1))).sum();
  }

  @Override
  public String toString() {
    return key + "=" + value;
  }
}
