package dev.keel.lab.benchmark.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;

/** The median and range of one figure over several seeds. */
record Spread(double least, double median, double most) {
  /** There must be at least one value. */
  static Spread of(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    double median = (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
    return new Spread(sorted.getFirst(), median, sorted.getLast());
  }

  /** Empty if the two ends read the same. */
  String range() {
    return show(least).equals(show(most)) ? "" : show(least) + " to " + show(most);
  }

  /** Whole from 100 up, and otherwise to three digits. */
  static String show(double number) {
    if (Double.isInfinite(number)) {
      return "not reached";
    }
    return number >= 100
        ? String.format(Locale.ROOT, "%,.0f", number)
        : BigDecimal.valueOf(number).round(new MathContext(3)).stripTrailingZeros().toPlainString();
  }
}
