package dev.keel.cli.broker;

import dev.keel.broker.identity.DeclaredRestore;
import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.runtime.real.RealDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keel restore}. */
@Command(
    name = "restore",
    description = {
      "Declare that a stopped broker's directory is one of a whole cluster's copies.",
      "The copies take a new cluster id, so no broker that was left out can mix with them."
    },
    footer = "  keel restore --data /var/lib/keel --name friday-1")
public final class RestoreCommand implements Runnable {
  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "The directory, with the copy in it.")
  Path data;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      required = true,
      description = "The same for all the copies, and never used before.")
  String name;

  @Mixin ResultPrinter output;

  @Override
  public void run() {
    if (!Files.isDirectory(data)) {
      throw new CommandException("There is no directory " + data + ": put the copy there first.");
    }
    try (RealDisk disk = RealDisk.open(data)) {
      ClusterId cluster = new DeclaredRestore(disk).declare(name);
      output.print(
          Map.of("cluster", cluster.toString()),
          "%s now belongs to cluster %s. Start the brokers once every copy shows that id."
              .formatted(data, cluster));
    }
  }
}
