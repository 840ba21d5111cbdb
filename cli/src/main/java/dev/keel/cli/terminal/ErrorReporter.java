package dev.keel.cli.terminal;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.result.Failure;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.OptionSpec;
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
    String origins = originsOf(e, command).map(text -> text + "; ").orElse("");
    return report(command, CommandException.withAside(mistake(e), origins + aside), ExitCode.USAGE);
  }

  public static int failed(Throwable e, CommandLine command) {
    LOG.debug("The command failed.", e);
    int status = is(e, ErrorCode.BAD_REQUEST) ? ExitCode.USAGE : ExitCode.SOFTWARE;
    String sentence = sentence(unwrap(e));
    return report(
        command,
        Suggestions.forFailure(e, command.getCommandSpec())
            .map(ErrorReporter::didYouMean)
            .or(() -> originsOf(unwrap(e), command))
            .map(aside -> CommandException.withAside(sentence, aside))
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

  /** Where the flags that an error concerns were set, if not on the command line. */
  private static Optional<String> originsOf(Throwable e, CommandLine command) {
    if (!(command.getDefaultValueProvider() instanceof FlagOrigins origins)) {
      return Optional.empty();
    }
    return origins.offered().entrySet().stream()
        .filter(each -> each.getKey().originalStringValues().isEmpty())
        .filter(each -> concerns(e, each.getKey(), each.getValue().value()))
        .map(each -> each.getKey().longestName() + " is from " + each.getValue().origin())
        .reduce((some, next) -> some + ", " + next);
  }

  private static boolean concerns(Throwable e, OptionSpec flag, String value) {
    if (e instanceof ParameterException bad && bad.getArgSpec() != null) {
      return flag.equals(bad.getArgSpec()) && value.contains(String.valueOf(bad.getValue()));
    }
    // Other values, such as the zone "a", may be words of any sentence.
    boolean isPlace = flag.type() == Path.class || flag.type() == Address.class;
    return mentions(e, flag.longestName())
        || (isPlace && mentions(e, Objects.toString(flag.getValue(), value)));
  }

  private static boolean mentions(Throwable e, String word) {
    return Pattern.compile("(?<![\\w-])" + Pattern.quote(word) + "(?![\\w-])")
        .matcher(String.valueOf(e.getMessage()))
        .find();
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
    // Someone may give a token in place of a file's name, or a token's file in place of another.
    String safe = sentence.replaceAll("(keel_\\d+_)[\\w-]{43}", "$1(hidden)");
    command.getErr().println(safe.replaceAll("\\R", " "));
    return status;
  }
}
