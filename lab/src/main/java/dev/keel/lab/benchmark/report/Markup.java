package dev.keel.lab.benchmark.report;

import dev.keel.protocol.Invariant;
import java.util.Locale;

/** HTML or SVG as it is written. Every value put into it is escaped, so none can become a tag. */
final class Markup {
  private final StringBuilder text = new StringBuilder();

  /** Adds a line, in which each {@code {}} stands for the next value. */
  void add(String template, Object... values) {
    String[] pieces = template.split("\\{}", -1);
    Invariant.check(pieces.length == values.length + 1, "there is one value for each place");
    for (int i = 0; i < values.length; i++) {
      text.append(pieces[i]).append(escape(values[i]));
    }
    text.append(pieces[values.length]).append('\n');
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private static String escape(Object value) {
    return value instanceof Double coordinate
        ? String.format(Locale.ROOT, "%.1f", coordinate)
        : value.toString().replace("&", "&amp;").replace("<", "&lt;").replace("\"", "&quot;");
  }
}
