package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.simulator.Drive;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A follower's files are put back from just before a Raft entry that only it and the leader had.
 */
class RolledBackRaftEntryTest {
  private static final Duration WHILE = Duration.ofSeconds(10);

  private final SimCluster cluster = new SimCluster(3, 3, StorageSettings.DEFAULT);

  /**
   * The first run is the control, in which the leader has time to save the follower's watermark.
   */
  @ParameterizedTest
  @ValueSource(ints = {2_000, 0})
  void theEntryIsKeptThoughTheLeaderCrashedAtOnce(int millisToLive) {
    cluster.createTopic("other");
    SimBroker leader = cluster.leaderFor("arrivals");
    SimBroker follower = cluster.othersThan(leader).getFirst();
    cluster.othersThan(leader).getLast().machine().kill();
    cluster.runFor(Duration.ofSeconds(5));
    Drive.Copy backup = follower.machine().drive().copy();
    cluster.createTopic("arrivals");
    cluster.runFor(Duration.ofMillis(millisToLive));
    leader.machine().cutPower();
    follower.machine().drive().restore(backup);

    // The old leader answers the startup check, but is too slow to be elected.
    long slowUntil = cluster.world().wallMillis() + WHILE.toMillis();
    cluster
        .world()
        .tap(
            sent -> {
              if (cluster.world().wallMillis() < slowUntil
                  && sent.from().equals(leader.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Notice.Raft) {
                sent.hold(WHILE);
              }
            });
    cluster.brokers().forEach(SimBroker::start);
    cluster.runFor(WHILE.multipliedBy(4));

    var described = cluster.admin().describeTopic("arrivals");
    cluster.runUntil(described::isDone);
    assertThat(described).as("the created topic").isNotCompletedExceptionally();
  }
}
