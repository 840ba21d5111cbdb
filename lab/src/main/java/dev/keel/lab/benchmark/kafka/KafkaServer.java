package dev.keel.lab.benchmark.kafka;

import static java.util.stream.Collectors.joining;

import dev.keel.lab.benchmark.system.SystemUnderTest;
import dev.keel.lab.benchmark.system.SystemUnderTest.Site;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.TimeUnit;

/** A broker, or a controller if its site is among theirs. Its node id is its site's index. */
record KafkaServer(Site site, List<Site> controllers, KafkaTuning tuning)
    implements SystemUnderTest.Server {
  /** The same for every run, so that a wiped server is formatted back into its cluster. */
  private static final String CLUSTER_ID = "a2VlbC1sYWItY29udGVuZA";

  private static final int FORMAT_LIMIT_SECONDS = 120;

  static String clientAddress(Site site) {
    return site.host() + ":" + site.firstPort();
  }

  /** Servers talk on a listener of their own, so replication does not queue behind clients. */
  private static String serverAddress(Site site) {
    return site.host() + ":" + (site.firstPort() + 1);
  }

  @Override
  public void prepare() throws IOException {
    Files.createDirectories(site.directory());
    try (var out = Files.newBufferedWriter(settingsFile())) {
      settings().store(out, null);
    }
    format();
  }

  @Override
  public List<String> command() {
    var flags = isController() ? KafkaTuning.CONTROLLER_FLAGS : KafkaTuning.brokerFlags();
    return java(flags, "kafka.Kafka", settingsFile().toString());
  }

  private Properties settings() {
    var settings = new Properties();
    settings.put("node.id", String.valueOf(site.index()));
    settings.put("log.dirs", site.directory().toAbsolutePath().resolve("data").toString());
    settings.put(
        "controller.quorum.voters",
        controllers.stream().map(c -> c.index() + "@" + serverAddress(c)).collect(joining(",")));
    settings.put("controller.listener.names", "CONTROLLER");
    settings.put(
        "listener.security.protocol.map", "CLIENT:PLAINTEXT,PEER:PLAINTEXT,CONTROLLER:PLAINTEXT");
    if (isController()) {
      settings.put("process.roles", "controller");
      settings.put("listeners", "CONTROLLER://" + serverAddress(site));
      settings.putAll(KafkaTuning.CONTROLLER);
    } else {
      settings.put("process.roles", "broker");
      settings.put(
          "listeners", "CLIENT://" + clientAddress(site) + ",PEER://" + serverAddress(site));
      settings.put("inter.broker.listener.name", "PEER");
      settings.putAll(tuning.broker());
    }
    return settings;
  }

  private void format() throws IOException {
    Path log = site.directory().resolve("format.log");
    var command =
        java(
            List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"),
            "kafka.tools.StorageTool",
            "format",
            "--cluster-id=" + CLUSTER_ID,
            "--config=" + settingsFile());
    Process tool =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      if (!tool.waitFor(FORMAT_LIMIT_SECONDS, TimeUnit.SECONDS) || tool.exitValue() != 0) {
        throw new IOException("Kafka could not format its disk: " + Files.readString(log));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while Kafka was formatting its disk");
    } finally {
      tool.destroyForcibly();
    }
  }

  private static List<String> java(List<String> flags, String... program) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags);
    // The JVM writes its counters to a mapped file inside pauses, which a busy disk then prolongs.
    command.add("-XX:+PerfDisableSharedMem");
    command.add("-XX:+ExitOnOutOfMemoryError");
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(program));
    return command;
  }

  private boolean isController() {
    return controllers.contains(site);
  }

  private Path settingsFile() {
    return site.directory().toAbsolutePath().resolve("server.properties");
  }
}
