package dev.keel.lab.benchmark.report;

import java.util.List;

/** One line of a comparison: a name, what it means, and a cell for each system. */
record ComparisonRow(String name, String meaning, List<ComparisonRow.Cell> cells) {
  /** {@code aside} goes with the text, in smaller type, and may be empty. */
  record Cell(String text, String aside, Tone tone) {
    static final Cell ABSENT = new Cell("-", "", Tone.FAINT);
    static final Cell WITHHELD = new Cell("not correct", "", Tone.FAINT);
  }

  enum Tone {
    PLAIN,
    FAINT,
    BEST,
    GOOD,
    BAD
  }

  /** Rows under one heading. */
  record Section(String heading, List<ComparisonRow> rows) {}
}
