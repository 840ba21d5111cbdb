package dev.keel.lab.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point, and the list of commands. */
@Command(
    name = "keel-lab",
    description = "Measures and checks Keel.",
    usageHelpWidth = 100,
    sortOptions = false,
    scope = ScopeType.INHERIT,
    subcommands = {
      AgeCommand.class,
      BenchCommand.class,
      ChaosCommand.class,
      CheckCommand.class,
      FloodCommand.class,
      GenerateCommand.class,
      ReportCommand.class,
      ResizeCommand.class,
      ScaleCommand.class,
      SimulateCommand.class,
      SoakCommand.class
    })
public final class KeelLab {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  private KeelLab() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new KeelLab())
            .setExecutionExceptionHandler((e, command, parsed) -> report(e))
            .execute(arguments));
  }

  /** A bad workload or flag is bad usage. Anything that was not foreseen keeps its stack trace. */
  private static int report(Exception e) throws Exception {
    if (!(e instanceof IllegalArgumentException || e instanceof IllegalStateException)) {
      throw e;
    }
    System.err.println(e.getMessage());
    return e instanceof IllegalArgumentException ? 2 : 1;
  }
}
