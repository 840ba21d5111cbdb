package dev.keel.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.gateway.json.Json;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Prints a command's result, for a person or for a script. */
public final class ResultPrinter {
  // For scripts; off, since people read text. It has no measured gain, and no journal entry.
  @Option(names = "--json", description = "Print JSON.", scope = ScopeType.INHERIT)
  boolean json;

  public boolean isJson() {
    return json;
  }

  /** Prints {@code data} as JSON, or else {@code text}. */
  public void print(Object data, String text) {
    String shown = json ? Json.print(data) : text.stripTrailing();
    if (!shown.isEmpty()) {
      System.out.writeBytes((shown + "\n").getBytes(UTF_8));
    }
    if (System.out.checkError()) {
      throw new CommandException("The command is done, but its result could not be written.");
    }
  }

  /** Such as "1 record" and "2 records". */
  public static String count(long number, String noun) {
    return number + " " + noun + (number == 1 ? "" : "s");
  }
}
