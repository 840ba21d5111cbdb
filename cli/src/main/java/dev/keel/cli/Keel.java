package dev.keel.cli;

import dev.keel.cli.admin.ClusterCommands;
import dev.keel.cli.admin.GroupCommands;
import dev.keel.cli.admin.TokenCommands;
import dev.keel.cli.admin.TopicCommands;
import dev.keel.cli.broker.BrokerCommand;
import dev.keel.cli.broker.RestoreCommand;
import dev.keel.cli.certs.CertsCommand;
import dev.keel.cli.dev.DevCommand;
import dev.keel.cli.records.ConsumeCommand;
import dev.keel.cli.records.OrphanCommands;
import dev.keel.cli.records.ProduceCommand;
import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.ErrorReporter;
import dev.keel.cli.terminal.KeelVersion;
import dev.keel.cli.terminal.ServerOption;
import dev.keel.cli.terminal.SignalHandler;
import java.security.Security;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point, and the list of commands. */
@Command(
    name = "keel",
    description = "A durable, ordered log broker with no partitions to choose.",
    footer = {"  keel dev", "  keel topic create arrivals"},
    footerHeading = "%nExample:%n",
    commandListHeading = "%nCommands:%n",
    versionProvider = KeelVersion.class,
    abbreviateSynopsis = true,
    sortOptions = false,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT,
    subcommands = {
      DevCommand.class,
      BrokerCommand.class,
      RestoreCommand.class,
      CertsCommand.class,
      ClusterCommands.class,
      TopicCommands.class,
      ProduceCommand.class,
      ConsumeCommand.class,
      GroupCommands.class,
      OrphanCommands.class,
      TokenCommands.class,
      CompletionCommand.class
    })
public final class Keel {
  @Option(names = ServerOption.FLAG, paramLabel = "ADDRS", description = ServerOption.HELP)
  @Nullable String server;

  @Option(names = ServerOption.CA_FLAG, paramLabel = "FILE", description = ServerOption.CA_HELP)
  @Nullable String tlsCa;

  @Option(
      names = ServerOption.TOKEN_FLAG,
      paramLabel = "FILE",
      description = ServerOption.TOKEN_HELP)
  @Nullable String tokenFile;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      order = Integer.MAX_VALUE,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show the version.")
  boolean version;

  private Keel() {}

  public static void main(String[] arguments) {
    keepHostNamesBriefly();
    SignalHandler.exit(commandLine().execute(arguments));
  }

  /** A broker may return under its name at another IP address. The JVM would not look for 30 s. */
  private static void keepHostNamesBriefly() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  private static CommandLine commandLine() {
    CommandLine keel =
        new CommandLine(new Keel())
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true);
    ArgumentConverters.register(keel);
    return keel.setParameterExceptionHandler((e, arguments) -> ErrorReporter.badUsage(e))
        .setExecutionExceptionHandler((e, command, parsed) -> ErrorReporter.failed(e, command));
  }
}
