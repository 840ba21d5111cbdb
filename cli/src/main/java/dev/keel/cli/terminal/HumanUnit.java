package dev.keel.cli.terminal;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Amounts that people write with a unit, such as {@code 7d} and {@code 10GiB}. */
@SuppressWarnings("ImmutableEnumChecker") // The lists do not change, but do not say so.
public enum HumanUnit {
  MILLIS(
      "a duration like 500ms, 30s, 5m, 12h or 7d",
      List.of("ms", "s", "m", "h", "d"),
      List.of(1L, 1_000L, 60_000L, 3_600_000L, 86_400_000L)),
  BYTES(
      "a size like 4096, 64KiB, 128MiB or 10GiB",
      List.of("B", "KiB", "MiB", "GiB", "TiB"),
      List.of(1L, 1L << 10, 1L << 20, 1L << 30, 1L << 40));

  private static final Pattern AMOUNT = Pattern.compile("(\\d{1,18})([A-Za-z]*)");

  private final String expected;
  private final List<String> symbols;
  private final List<Long> factors;

  HumanUnit(String expected, List<String> symbols, List<Long> factors) {
    this.expected = expected;
    this.symbols = symbols;
    this.factors = factors;
  }

  /** A bare number is bytes. As a duration it could mean anything, unless it is 0. */
  public long parse(String text) {
    Matcher amount = AMOUNT.matcher(text);
    if (amount.matches()) {
      long count = Long.parseLong(amount.group(1));
      boolean bare = amount.group(2).isEmpty() && (this == BYTES || count == 0);
      int index = bare ? 0 : symbols.indexOf(amount.group(2));
      if (index >= 0 && count <= Long.MAX_VALUE / factors.get(index)) {
        return count * factors.get(index);
      }
    }
    throw new IllegalArgumentException("'" + text + "' is not " + expected + ".");
  }

  /** In the largest unit that fits, with one decimal unless it is exact. */
  public String format(long amount) {
    int index = factors.size() - 1;
    while (index > 0 && amount < factors.get(index)) {
      index--;
    }
    long factor = factors.get(index);
    return amount % factor == 0
        ? amount / factor + symbols.get(index)
        : String.format(Locale.ROOT, "%.1f%s", (double) amount / factor, symbols.get(index));
  }
}
