package dev.keel.lab.cluster.process.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A broker's standard error is a pipe that is full, and that nobody reads. */
class BlockedLogIT {
  private static final String WITH_FULL_PIPE =
      "mkfifo log; exec 3<>log; timeout 1 cat /dev/zero >&3; exec \"$@\" 2>&3";

  @AutoClose private final DevClusterFixture cluster = DevClusterFixture.start();

  @Test
  void oneWhoseIdIsInUseStillStops() {
    Sandbox sandbox = cluster.sandbox();
    List<String> twin =
        List.of(
            "bash",
            "-c",
            WITH_FULL_PIPE,
            "twin",
            Sandbox.KEEL.toString(),
            "broker",
            "--data=twin",
            "--id=" + cluster.brokers().getFirst().id(),
            "--listen=" + sandbox.ports().address(6),
            "--seeds=" + cluster.servers());

    assertThat(sandbox.start(Map.of(), twin).awaitExit().status()).isOne();
  }
}
