package dev.keel.cli.terminal;

import java.util.Objects;
import picocli.CommandLine.IVersionProvider;

/** The version of this build, from its jar's manifest. */
public final class KeelVersion implements IVersionProvider {
  public static String current() {
    return Objects.requireNonNullElse(
        KeelVersion.class.getPackage().getImplementationVersion(), "unpackaged");
  }

  @Override
  public String[] getVersion() {
    return new String[] {"keel " + current()};
  }
}
