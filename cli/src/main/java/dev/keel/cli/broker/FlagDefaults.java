package dev.keel.cli.broker;

import dev.keel.cli.terminal.FlagOrigins;
import dev.keel.cli.terminal.Setting;
import dev.keel.cli.terminal.TypedPath;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Fills in the flags that a command line leaves out: from the environment, or else from a file. */
public final class FlagDefaults implements IDefaultValueProvider, FlagOrigins {
  static final String CONFIG = "--config";

  private final Map<String, String> environment;
  private final Map<OptionSpec, Setting> offered = new LinkedHashMap<>();

  /** A file may be a pipe, which can be read only once. */
  private final Map<String, Map<String, Setting>> files = new HashMap<>();

  public FlagDefaults() {
    this(System.getenv());
  }

  FlagDefaults(Map<String, String> environment) {
    this.environment = environment;
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || option.usageHelp()) {
      return null;
    }
    Setting setting = fromEnvironment(option).or(() -> fromFile(option)).orElse(null);
    if (setting == null) {
      offered.remove(option);
      return null;
    }
    offered.put(option, setting);
    // picocli would expand it, and put up with a variable that is not set.
    if (setting.value().contains("${")) {
      throw new ParameterException(
          option.command().commandLine(),
          "Keel expands no variables: write " + option.longestName() + " out in full.");
    }
    if (option.type() == Path.class) {
      try {
        TypedPath.requireOneReading(setting.written(), setting.value());
      } catch (IllegalArgumentException e) {
        throw new ParameterException(option.command().commandLine(), e.getMessage());
      }
    }
    return setting.value();
  }

  @Override
  public Map<OptionSpec, Setting> offered() {
    return offered;
  }

  /** {@code KEEL_GRPC} is the clients' list of brokers, and may be set in the same shell. */
  private Optional<Setting> fromEnvironment(OptionSpec option) {
    String name = nameOf(option).equals("grpc") ? "grpc-listen" : nameOf(option);
    return Setting.ofVariable(
        "KEEL_" + name.toUpperCase(Locale.ROOT).replace('-', '_'), environment);
  }

  private Optional<Setting> fromFile(OptionSpec option) {
    CommandSpec command = option.command();
    OptionSpec config = command.findOption(CONFIG);
    Optional<Setting> inherited = fromEnvironment(config);
    inherited.ifPresent(setting -> offered.put(config, setting));
    return config.originalStringValues().stream()
        .findFirst()
        .or(() -> inherited.map(Setting::value))
        .map(file -> files.computeIfAbsent(file, unread -> read(file, command)))
        .map(settings -> settings.get(nameOf(option)));
  }

  private static Map<String, Setting> read(String file, CommandSpec command) {
    List<String> names =
        command.options().stream()
            .filter(option -> !option.usageHelp() && !option.longestName().equals(CONFIG))
            .map(FlagDefaults::nameOf)
            .toList();
    try {
      return ConfigFile.read(TypedPath.parse(file), names);
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw new ParameterException(command.commandLine(), e.getMessage());
    }
  }

  private static String nameOf(OptionSpec option) {
    return option.longestName().substring("--".length());
  }
}
