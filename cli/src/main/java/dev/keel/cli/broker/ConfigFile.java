package dev.keel.cli.broker;

import dev.keel.cli.terminal.Setting;
import dev.keel.cli.terminal.Spelling;
import dev.keel.runtime.real.text.SavedText;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A broker's flags, as lines of {@code name=value}. A line that is in doubt is refused. */
final class ConfigFile {
  private static final Pattern NO_SETTING = Pattern.compile("|([#;!]|//).*");
  private static final Pattern SETTING = Pattern.compile("([\\w.-]+)(?:\\s*[=:]\\s*|\\s+|$)(.*)");

  private ConfigFile() {}

  /** The settings by name. An {@link IllegalArgumentException} names the first line in doubt. */
  static Map<String, Setting> read(Path file, List<String> knownNames) {
    Map<String, Setting> settings = new HashMap<>();
    List<String> lines = SavedText.read(file).lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      if (NO_SETTING.matcher(lines.get(i)).matches()) {
        continue;
      }
      String origin = "line " + (i + 1) + " of " + file;
      Matcher line = SETTING.matcher(lines.get(i));
      if (!line.matches()) {
        throw refusal(origin, "there is no setting: write name=value, or # before a comment");
      }
      String name = line.group(1);
      if (!knownNames.contains(name)) {
        String advice =
            Spelling.nearest(name, knownNames).orElse("a flag's name, as in lost-after=5m");
        throw refusal(origin, "'" + name + "' is no setting: write " + advice);
      }
      Setting setting = Setting.of(line.group(2), origin);
      requireClear(name, setting);
      Setting earlier = settings.put(name, setting);
      if (earlier != null && !earlier.value().equals(setting.value())) {
        throw refusal(origin, "'" + name + "' differs from " + earlier.origin() + ": keep one");
      }
    }
    return settings;
  }

  private static void requireClear(String name, Setting setting) {
    String value = setting.value();
    String fault;
    if (value.isBlank()) {
      fault = "no value: give one, or remove the line";
    } else if (setting.isQuoted()) {
      return;
    } else if (value.contains("\\")) {
      fault =
          "a backslash, which escapes nothing here: write it on one line, in quotes to keep one";
    } else if (value.matches("[\"'`\\p{Pi}\\p{Pf}„].*|.*[\"'\\p{Pf}]")) {
      fault = "a stray quote: put plain quotes around the whole value, or none";
    } else if (value.matches("=.*|// .*|.*[#;].*")) {
      fault = "a stray #, ;, // or =: put a space between a value and its comment, or quote it";
    } else {
      return;
    }
    throw refusal(setting.origin(), "'" + name + "' has " + fault);
  }

  private static IllegalArgumentException refusal(String origin, String complaint) {
    return new IllegalArgumentException("In " + origin + ", " + complaint + ".");
  }
}
