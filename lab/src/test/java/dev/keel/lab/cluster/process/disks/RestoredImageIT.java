package dev.keel.lab.cluster.process.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.keel.client.Producer;
import dev.keel.client.internal.InternalClient;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A broker's volume, a mounted image, goes back to a snapshot while the only other broker that has
 * the later records is down. Nothing on the volume shows that.
 */
class RestoredImageIT {
  private static final int RESTORED = 0;
  private static final int HOLDER = 1;
  private static final int LAGGARD = 2;

  @AutoClose private final DevClusterFixture cluster = DevClusterFixture.start();
  private final Operator operator = new Operator(cluster);
  private final Path keelOnTheImage = cluster.sandbox().directory().resolve("keel-on-the-image");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theClusterWaitsForTheAbsentBrokerAndLosesNothing(boolean wholeMachine) throws IOException {
    restoreWhileTheHolderIsDown(wholeMachine);

    cluster.restart(HOLDER);

    operator.awaitHealth();
    assertThat(operator.read("arrivals", 400)).isEqualTo(values(0, 400));
  }

  @Test
  void anOperatorEndsTheWaitAndLaterExportsWhatOnlyTheAbsentBrokerHad() throws IOException {
    restoreWhileTheHolderIsDown(true);

    assertThat(operator.attempt("cluster give-up broker-1").stderr()).contains("--accept-loss");
    assertThat(operator.run("cluster status").stdout()).contains("wait for: broker-1.");
    operator.run("cluster give-up broker-1 --accept-loss");
    cluster.awaitServing();
    publish(400, 401);
    cluster.restart(HOLDER);

    String status = operator.awaitOutput("cluster status", "ORPHANED TAIL").stdout();
    String tail = status.replaceFirst("(?s).*ORPHANED TAIL[^\n]*\n(\\S+).*", "$1");
    assertThat(operator.run("orphans export " + tail).stdout()).contains(values(200, 400));
  }

  private void restoreWhileTheHolderIsDown(boolean wholeMachine) throws IOException {
    moveOntoAnImage();
    operator.run("topic create arrivals");
    publish(0, 200);
    cluster.kill(LAGGARD);
    cluster.pause(RESTORED);
    assertThat(shell("cp --sparse=always volume.img snapshot.img")).isZero();
    cluster.resume(RESTORED);
    cluster.awaitServing();
    publish(200, 400);

    cluster.kill(HOLDER);
    if (wholeMachine) {
      cluster.cutPower(RESTORED);
    } else {
      cluster.kill(RESTORED);
    }
    assertThat(shell("mv snapshot.img volume.img")).isZero();
    cluster.restart(RESTORED, keelOnTheImage);
    cluster.restart(LAGGARD);

    operator.awaitOutput("cluster status", "wait for: broker-1.");
    assertThat(operator.run("cluster status").stdout()).contains("0 of ");
  }

  /** Only the broker's process sees the mount, which ends with it. */
  private void moveOntoAnImage() throws IOException {
    assumeThat(
            shell(
                "truncate -s 4G volume.img && mkfs.ext4 -q volume.img"
                    + " && unshare --mount mount -o loop volume.img /mnt"))
        .as("this user can mount an image")
        .isZero();
    operator.destroy(RESTORED);
    Files.writeString(
        keelOnTheImage,
        """
        #!/bin/sh
        exec unshare --mount sh -c 'mount -o loop volume.img "%s" && exec "%s" "$@"' sh "$@"
        """
            .formatted(Files.createDirectories(operator.directoryOf(RESTORED)), Sandbox.KEEL));
    assertThat(keelOnTheImage.toFile().setExecutable(true)).isTrue();
    cluster.restart(RESTORED, keelOnTheImage);
    operator.awaitHealth();
  }

  private int shell(String command) {
    return cluster.sandbox().start(Map.of(), List.of("sh", "-c", command)).finish().status();
  }

  private void publish(int from, int to) {
    try (InternalClient client = InternalClient.connect(cluster.servers());
        Producer producer = client.producer()) {
      values(from, to).stream()
          .map(value -> producer.send("arrivals", "a", value))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static List<String> values(int from, int to) {
    return IntStream.range(from, to).mapToObj("arrival-%03d"::formatted).toList();
  }
}
