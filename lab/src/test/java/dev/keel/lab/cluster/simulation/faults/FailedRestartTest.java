package dev.keel.lab.cluster.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import java.io.SyncFailedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A broker that waits for space starts again by itself, and that start meets a failed fsync. */
class FailedRestartTest {
  private final SimCluster cluster = new SimCluster(1);
  private final SimBroker broker = cluster.brokers().getFirst();

  @Test
  void itIsACrashLikeAnyOther() {
    List<RuntimeException> crashes = new ArrayList<>();
    broker.onCrash(crashes::add);

    failTheRestart();

    assertThat(crashes).hasSize(1);
    assertThat(crashes.getFirst()).hasCauseInstanceOf(SyncFailedException.class);
    assertThat(broker.machine().isRunning()).isFalse();
  }

  @Test
  void itFailsARunThatExpectsNoCrash() {
    assertThatThrownBy(this::failTheRestart).hasRootCauseInstanceOf(SyncFailedException.class);
  }

  private void failTheRestart() {
    Drive drive = broker.machine().drive();
    drive.refuseWrites(1);
    broker.restart();
    drive.refuseWrites(0);
    drive.failNextFlush();
    cluster.runFor(Duration.ofSeconds(2));
  }
}
