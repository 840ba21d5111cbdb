package dev.keel.cli.terminal;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.result.Failure;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever went wrong into one line on standard error, and an exit status. */
public final class ErrorReporter {
  private static final Logger LOG = LoggerFactory.getLogger(ErrorReporter.class);

  private ErrorReporter() {}

  public static int badUsage(ParameterException e) {
    CommandLine command = e.getCommandLine();
    String help = "see " + command.getCommandSpec().qualifiedName() + " --help";
    Optional<String> meant =
        e instanceof UnmatchedArgumentException unknown
            ? Suggestions.forUsage(unknown)
            : Optional.empty();
    String aside = meant.map(word -> didYouMean(word) + " If not, " + help).orElse(help);
    return report(command, CommandException.withAside(mistake(e), aside), ExitCode.USAGE);
  }

  public static int failed(Throwable e, CommandLine command) {
    LOG.debug("The command failed.", e);
    int status = is(e, ErrorCode.BAD_REQUEST) ? ExitCode.USAGE : ExitCode.SOFTWARE;
    String sentence = sentence(unwrap(e));
    return report(
        command,
        Suggestions.forFailure(e, command.getCommandSpec())
            .map(meant -> CommandException.withAside(sentence, didYouMean(meant)))
            .orElse(sentence),
        status);
  }

  public static boolean is(Throwable e, ErrorCode code) {
    return unwrap(e) instanceof KeelException keel && keel.code() == code;
  }

  /** What a future failed with, without the wrapping that it gains on the way. */
  public static Throwable unwrap(Throwable e) {
    return e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
  }

  private static String didYouMean(String word) {
    return "did you mean '" + word + "'?";
  }

  /** The parser's own words count positions and indexes, which help nobody. */
  private static String mistake(ParameterException e) {
    if (e instanceof UnmatchedArgumentException unknown) {
      return "'" + unknown.getUnmatched().getFirst() + "' is no command or flag here";
    }
    return String.valueOf(e.getMessage()).replaceFirst("^Invalid value for positional .*?: ", "");
  }

  private static String sentence(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case KeelException keel when !Failure.of(keel).isRefusal() ->
          CommandException.withAside(message, "the outcome is unknown: it may have taken effect");
      case KeelException refused -> message;
      case CommandException plain -> message;
      case UncheckedIOException plain -> message;
      default -> "Keel failed unexpectedly, with " + cause + ".";
    };
  }

  private static int report(CommandLine command, String sentence, int status) {
    command.getErr().println(sentence.replaceAll("\\R", " "));
    return status;
  }
}
