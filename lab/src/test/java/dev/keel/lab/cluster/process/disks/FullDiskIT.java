package dev.keel.lab.cluster.process.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.keel.client.Producer;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An operator follows docs/runbooks.md when every broker's disk is full. */
class FullDiskIT {
  private static final String OWN_MOUNTS = "unshare --user --map-root-user --mount";

  @AutoClose private final DevClusterFixture cluster = DevClusterFixture.start();
  private final Operator operator = new Operator(cluster);

  @Test
  void deletingATopicLetsProducersGoOn() throws IOException, InterruptedException {
    assumeThat(
            new ProcessBuilder("sh", "-c", OWN_MOUNTS + " mount -t tmpfs trial /mnt")
                .start()
                .waitFor())
        .isZero();
    operator.destroy(0, 1, 2);
    for (int broker = 0; broker < 3; broker++) {
      cluster.restart(broker, keelOnASmallVolume(broker));
    }
    operator.run("cluster init --vnodes 4 --wait 2m");
    operator.run("topic create arrivals");
    operator.run("topic create flood");
    operator.publish("arrivals", "a1");

    fill("flood");
    operator.awaitOutput("cluster status", "Brokers whose disk is full");
    assertThat(operator.read("arrivals", 1)).containsExactly("a1");
    operator.run("topic delete flood");
    operator.awaitHealth();

    operator.publish("arrivals", "a2");
    assertThat(operator.read("arrivals", 2)).containsExactly("a1", "a2");
  }

  /** The volume is in memory, and only that broker's process sees it. */
  private Path keelOnASmallVolume(int broker) throws IOException {
    Path data = Files.createDirectories(operator.directoryOf(broker));
    Path script = cluster.sandbox().directory().resolve("keel-" + broker);
    Files.writeString(
        script,
        """
        #!/bin/sh
        exec %s sh -c 'mount -t tmpfs -o size=640m volume "%s" && exec "%s" "$@"' sh "$@"
        """
            .formatted(OWN_MOUNTS, data, Sandbox.KEEL));
    assertThat(script.toFile().setExecutable(true)).isTrue();
    return script;
  }

  private void fill(String topic) {
    byte[] value = new byte[900 << 10];
    new Random(1).nextBytes(value);
    try (InternalClient client = InternalClient.connect(cluster.servers());
        Producer producer = client.producer()) {
      for (int sent = 0; sent < 1_000; sent++) {
        producer.send(topic, new NewRecord(Bytes.utf8("a"), Bytes.wrap(value), Map.of())).join();
      }
      throw new AssertionError("The volumes took more than they can hold.");
    } catch (CompletionException refused) {
      assertThat(refused.getCause())
          .isInstanceOfSatisfying(
              KeelException.class, full -> assertThat(full.code()).isEqualTo(ErrorCode.DISK_FULL));
    }
  }
}
