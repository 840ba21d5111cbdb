package dev.keel.lab.cluster.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.protocol.cluster.VersionRange;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;

/**
 * Real brokers are upgraded one by one under recorded load, as docs/upgrades.md says, to a build
 * that speaks one more feature level. It prints each step's stall, and asserts no speed. {@code
 * -Dkeel.rate} sets the records a second of the {@link StallMeter}.
 */
class RollingUpgradeIT {
  private static final Path HOME = Path.of(System.getProperty("keel.home")).toAbsolutePath();
  private static final String VERSION_RANGE = VersionRange.class.getName().replace('.', '/');
  private static final VersionRange OLD = VersionRange.FEATURE_LEVELS;
  private static final int NEXT_LEVEL = OLD.highest() + 1;
  private static final int RATE = Integer.getInteger("keel.rate", 500);

  @Test
  void everyPromiseOutlivesTheUpgradeAndTheOldBuildThenRefusesToStart() throws IOException {
    try (RecordedLoad play = new RecordedLoad(TopicSettings.DEFAULT.withMinRanges(4));
        StallMeter meter = new StallMeter(play.keel, RATE)) {
      DevClusterFixture cluster = play.cluster;
      Path nextBuild = installNextBuild(cluster.sandbox().directory().resolve("next-build"));
      play.startThreeMembers();
      report("Warming up", play, meter);

      for (int broker = 0; broker < cluster.brokers().size(); broker++) {
        assertThat(
                play.keel
                    .clusterAdmin()
                    .upgradeCluster()
                    .exceptionally(refused -> OLD.highest())
                    .join())
            .isEqualTo(OLD.highest());
        cluster.terminate(broker);
        cluster.restart(broker, nextBuild);
        report("Upgrading broker " + broker, play, meter);
      }
      assertThat(cluster.keel("cluster", "upgrade").stdout()).contains("level " + NEXT_LEVEL);
      report("Raising the level", play, meter);
      meter.finish();
      play.finish();

      assertThat(play.check().violations()).isEmpty();
      cluster.terminate(0);
      assertThat(cluster.launchBroker(0, Sandbox.KEEL).awaitExit().stderr())
          .contains("has feature level " + NEXT_LEVEL);
    }
  }

  private static void report(String step, RecordedLoad play, StallMeter meter) {
    RecordedLoad.TIMEOUT.until(
        "nothing was under-replicated",
        () ->
            play.keel
                .clusterAdmin()
                .clusterStatus()
                .thenApply(status -> status.isServing() && status.underReplicated() == 0)
                .exceptionally(busy -> false)
                .join());
    play.clients.awaitProgress();
    meter.awaitProgress();
    System.out.println(step + ": " + meter.takeLongest());
  }

  /**
   * Lays this build out as a release, with the one class that differs. Returns its {@code keel}.
   */
  private static Path installNextBuild(Path root) throws IOException {
    Path bin = Files.createDirectories(root.resolve("bin"));
    for (String script : List.of("keel", "installed.sh", "jvm-flags.sh")) {
      Files.copy(
          HOME.resolve("bin").resolve(script),
          bin.resolve(script),
          StandardCopyOption.COPY_ATTRIBUTES);
    }
    Path lib = Files.createDirectories(root.resolve("lib"));
    try (Stream<Path> libraries = Files.list(HOME.resolve("cli/target/lib"))) {
      for (Path library : libraries.toList()) {
        Files.createSymbolicLink(lib.resolve(library.getFileName()), library);
      }
    }
    // This jar comes first on the class path.
    Path jar = Files.copy(HOME.resolve("cli/target/keel-cli.jar"), lib.resolve("keel-cli.jar"));
    try (FileSystem contents = FileSystems.newFileSystem(jar)) {
      Path compiled = contents.getPath(VERSION_RANGE + ".class");
      Files.createDirectories(compiled.getParent());
      Files.copy(compileWithNextLevel(root), compiled);
    }
    return bin.resolve("keel");
  }

  private static Path compileWithNextLevel(Path scratch) throws IOException {
    String source =
        Files.readString(HOME.resolve("protocol/src/main/java/" + VERSION_RANGE + ".java"));
    String levels =
        "FEATURE_LEVELS = new VersionRange(%d, %d);".formatted(OLD.lowest(), NEXT_LEVEL);
    Path changed =
        Files.writeString(
            scratch.resolve("VersionRange.java"),
            source.replaceFirst("FEATURE_LEVELS = .*;", levels));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", changed.toString()))
        .isZero();
    return scratch.resolve("VersionRange.class");
  }
}
