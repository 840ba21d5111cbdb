package dev.keel.cli.terminal;

import java.math.BigDecimal;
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
      // A capital M may mean months.
      List.of(
          "(?i)ms|millis(econds?)?",
          "(?i)s|sec(ond)?s?",
          "m|(?i)min(ute)?s?",
          "(?i)h|(hr|hour)s?",
          "(?i)d|days?"),
      List.of(1L, 1_000L, 60_000L, 3_600_000L, 86_400_000L)),
  BYTES(
      "a size like 4096, 64KiB, 128MiB or 10GiB",
      List.of("B", "KiB", "MiB", "GiB", "TiB"),
      // GB and G may mean powers of 1,000.
      List.of("(?i)B?|bytes?", "(?i)KiB?", "(?i)MiB?", "(?i)GiB?", "(?i)TiB?"),
      List.of(1L, 1L << 10, 1L << 20, 1L << 30, 1L << 40));

  /** Three digits after a point may be thousands. */
  private static final Pattern AMOUNT =
      Pattern.compile("\\G(\\d{1,18}(\\.\\d{1,2})?)\\s*([A-Za-z]+|$)\\s*");

  private final String expected;
  private final List<String> symbols;
  private final List<String> spellings;
  private final List<Long> factors;

  HumanUnit(String expected, List<String> symbols, List<String> spellings, List<Long> factors) {
    this.expected = expected;
    this.symbols = symbols;
    this.spellings = spellings;
    this.factors = factors;
  }

  /**
   * Also reads {@code 1.5h}, {@code 1h30m} and {@code 7 days}. A bare number is bytes. As a
   * duration it could mean anything, unless it is 0.
   */
  public long parse(String text) {
    String typed = text.strip();
    if (typed.matches("0+")) {
      return 0;
    }
    Matcher amount = AMOUNT.matcher(typed);
    BigDecimal total = BigDecimal.ZERO;
    for (int unit = factors.size(); amount.find(); ) {
      unit = unitBelow(unit, amount.group(3));
      if (unit < 0 || (unit == 0 && amount.group(2) != null)) {
        break;
      }
      total =
          total.add(new BigDecimal(amount.group(1)).multiply(new BigDecimal(factors.get(unit))));
      if (amount.end() == typed.length() && total.toBigInteger().bitLength() < Long.SIZE) {
        return total.longValue();
      }
    }
    throw new IllegalArgumentException("'" + text + "' is not " + expected + ".");
  }

  /** The index of a smaller unit with that spelling, or else -1. */
  private int unitBelow(int larger, String spelling) {
    int unit = larger - 1;
    while (unit >= 0 && !spelling.matches(spellings.get(unit))) {
      unit--;
    }
    return unit;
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
