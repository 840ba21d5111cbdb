package dev.keel.cli.terminal;

/** Shows how far long work has come, with a line on standard error for each change. */
public final class ProgressPrinter {
  private String shown = "";

  public void show(String line) {
    if (!line.equals(shown)) {
      System.err.println(line);
      shown = line;
    }
  }
}
