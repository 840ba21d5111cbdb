package dev.keel.cli.terminal;

import java.util.Map;
import picocli.CommandLine.Model.OptionSpec;

/** Fills in flags that were not typed, and remembers from where, so that an error can say so. */
public interface FlagOrigins {
  Map<OptionSpec, Setting> offered();
}
