package dev.keel.cli.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Fills in the flags that a command line leaves out: from the environment, or else from a file. */
public final class FlagDefaults implements IDefaultValueProvider {
  static final String CONFIG = "--config";

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || option.usageHelp()) {
      return null;
    }
    String inherited = fromEnvironment(option);
    if (inherited != null || option.longestName().equals(CONFIG)) {
      return inherited;
    }
    String filed = fromFile(option.command()).getProperty(nameOf(option));
    return filed == null ? null : filed.strip();
  }

  private static @Nullable String fromEnvironment(OptionSpec option) {
    String value =
        System.getenv("KEEL_" + nameOf(option).toUpperCase(Locale.ROOT).replace('-', '_'));
    return value == null || value.isBlank() ? null : value;
  }

  private static Properties fromFile(CommandSpec command) {
    OptionSpec config = command.findOption(CONFIG);
    String file =
        config.originalStringValues().stream().findFirst().orElse(fromEnvironment(config));
    Properties settings = new Properties();
    if (file == null) {
      return settings;
    }
    try (var reader = Files.newBufferedReader(Path.of(file))) {
      settings.load(reader);
    } catch (IOException | IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), "The file " + file + " cannot be read.");
    }
    for (String name : settings.stringPropertyNames()) {
      if (command.findOption("--" + name) == null) {
        throw new ParameterException(
            command.commandLine(), "The file " + file + " sets '" + name + "', which is no flag.");
      }
    }
    return settings;
  }

  private static String nameOf(OptionSpec option) {
    return option.longestName().substring("--".length());
  }
}
