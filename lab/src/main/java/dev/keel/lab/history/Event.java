package dev.keel.lab.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/**
 * A record as applications know it. Two produces send equal events only if one repeats the other,
 * under a producer's name. Any long or binary part may be given as {@code #LENGTH:HASH}.
 */
public record Event(Key key, String value) {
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
