package dev.keel.cli.terminal;

/** Why a command cannot go on, as one plain sentence that says what to do. */
public final class CommandException extends RuntimeException {
  public CommandException(String sentence) {
    super(sentence);
  }

  /** Adds a remark to a sentence, and keeps it one sentence. */
  public static String withAside(String sentence, String aside) {
    return sentence.replaceFirst("\\.$", "") + " (" + aside + ").";
  }
}
