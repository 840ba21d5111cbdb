package dev.keel.cli.terminal;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.runtime.real.text.SavedText;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A setting's value, with where it came from.
 *
 * @param written the value as it stands there, with any quotes and comment
 * @param origin a flag, a variable, or a line of a file
 */
public record Setting(String value, String written, String origin) {
  private static final String COMMENT = "\\s+(?:#|;|//).*";
  private static final Pattern QUOTED =
      Pattern.compile("([\"'])((?:(?!\\1).)*+)\\1(?:" + COMMENT + ")?");

  /** Leaves out quotes around the value, and a comment after it. */
  public static Setting of(String written, String origin) {
    Matcher quoted = QUOTED.matcher(written);
    String value = quoted.matches() ? quoted.group(2) : written.replaceFirst(COMMENT, "");
    return new Setting(value, written, origin);
  }

  /**
   * An empty variable counts as unset. Docker's and systemd's files of variables pass on quotes or
   * comments that a shell would drop.
   */
  public static Optional<Setting> ofVariable(String name, Map<String, String> environment) {
    return Optional.ofNullable(environment.get(name))
        .map(written -> of(SavedText.tidy(written).strip(), name))
        .filter(setting -> !setting.value().isEmpty());
  }

  public boolean isQuoted() {
    return QUOTED.matcher(written).matches();
  }

  /** Gives the value to {@code reader}, and adds the origin to its refusal. */
  public <T> T read(Function<String, T> reader) {
    try {
      return reader.apply(value);
    } catch (IllegalArgumentException e) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, withOrigin(e));
    } catch (CommandException | KeelException | UncheckedIOException e) {
      throw new CommandException(withOrigin(e));
    }
  }

  private String withOrigin(RuntimeException e) {
    return CommandException.withAside(String.valueOf(e.getMessage()), "from " + origin);
  }

  /** The value may be an access token. */
  @Override
  public String toString() {
    return origin;
  }
}
