package dev.keel.lab.benchmark.age;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Draws each figure against age as an SVG image: one panel a figure, with its limit. */
public final class AgePlot {
  private static final int PANEL_WIDTH = 320;
  private static final int PANEL_HEIGHT = 190;
  private static final int COLUMNS = 3;
  private static final int LEFT = 24;
  private static final int RIGHT = 290;
  private static final int TOP = 44;
  private static final int BOTTOM = 160;

  /** A limit of 0 is none. */
  private record Panel(String title, double limit, ToDoubleFunction<AgeFigures> figure) {}

  private static final List<Panel> PANELS =
      List.of(
          new Panel("Live heap, MiB", 1024, AgeFigures::heapMib),
          new Panel("Longest turn, ms", 50, AgeFigures::longestTurnMs),
          new Panel("Restart, s", 10, AgeFigures::restartS),
          new Panel("Slowest cold read, ms", 200, AgeFigures::coldReadMs),
          new Panel("Most open files", 0, AgeFigures::openFiles),
          new Panel("Records refused while half is deleted", 0, AgeFigures::refused));

  private final StringBuilder svg = new StringBuilder();
  private final List<AgeFigures> ages;

  private AgePlot(List<AgeFigures> ages) {
    this.ages = ages;
  }

  /** {@code ages} are in rising order. */
  public static String draw(List<AgeFigures> ages) {
    var plot = new AgePlot(ages);
    plot.add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='11' text-anchor='middle'>",
        COLUMNS * PANEL_WIDTH, Math.ceilDiv(PANELS.size(), COLUMNS) * PANEL_HEIGHT);
    plot.add("<rect width='100%%' height='100%%' fill='white'/>");
    for (int i = 0; i < PANELS.size(); i++) {
      plot.add(
          "<g transform='translate(%d %d)'>",
          i % COLUMNS * PANEL_WIDTH, i / COLUMNS * PANEL_HEIGHT);
      plot.draw(PANELS.get(i));
      plot.add("</g>");
    }
    plot.add("</svg>");
    return plot.svg.toString();
  }

  private void draw(Panel panel) {
    double highest =
        ages.stream().mapToDouble(panel.figure()).reduce(Math.max(1, panel.limit()), Math::max);
    add(
        "<text x='%d' y='20' font-size='13' font-weight='bold'>%s</text>",
        PANEL_WIDTH / 2, panel.title());
    add("<path d='M%d %dV%dH%d' fill='none' stroke='gray'/>", LEFT, TOP, BOTTOM, RIGHT);
    add("<text x='%d' y='%d' fill='gray'>days</text>", PANEL_WIDTH / 2, BOTTOM + 27);
    if (panel.limit() > 0) {
      double y = y(panel.limit() / highest);
      add("<path d='M%d %.1fH%d' stroke='firebrick' stroke-dasharray='4'/>", LEFT, y, RIGHT);
      add(
          "<text x='%d' y='%.1f' fill='firebrick'>limit %.0f</text>",
          PANEL_WIDTH / 2, y - 4, panel.limit());
    }
    var line = new StringBuilder();
    for (AgeFigures age : ages) {
      double value = panel.figure().applyAsDouble(age);
      double x = LEFT + (double) (RIGHT - LEFT) * age.days() / ages.getLast().days();
      double y = y(value / highest);
      line.append(String.format(Locale.ROOT, " %.1f,%.1f", x, y));
      add("<circle cx='%.1f' cy='%.1f' r='3' fill='steelblue'/>", x, y);
      add("<text x='%.1f' y='%.1f'>%s</text>", x, y - 7, shown(value));
      add("<text x='%.1f' y='%d' fill='gray'>%d</text>", x, BOTTOM + 14, age.days());
    }
    add("<polyline points='%s' fill='none' stroke='steelblue'/>", line.toString().strip());
  }

  private static String shown(double value) {
    return String.format(Locale.ROOT, value > 0 && value < 10 ? "%.1f" : "%.0f", value);
  }

  private static double y(double share) {
    return BOTTOM - (BOTTOM - TOP) * share;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
