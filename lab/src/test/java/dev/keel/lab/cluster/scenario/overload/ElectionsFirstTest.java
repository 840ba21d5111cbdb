package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.DescribeTopic;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The look-ups that a failure brings must not crowd out its elections, nor wait for them for long.
 */
class ElectionsFirstTest {
  private final SimCluster cluster = new SimCluster(new World(1), 3, 3, StorageSettings.DEFAULT);
  private final RawClient probe = new RawClient(cluster);
  private final SimBroker leader = cluster.leaderFor("arrivals");
  private final DescribeTopic question = new DescribeTopic(new TopicName("arrivals"));

  /** A vote needs a flush, and the answer to the question needs none. */
  @Test
  void aQuestionWaitsForAnElectionButNotForOneThatIsStuck() {
    cluster.createTopic("arrivals");
    cluster.await(probe.send(leader, question));
    List<SimBroker> others = cluster.othersThan(leader);
    others.getLast().machine().drive().slowFlushesBy(Duration.ofSeconds(20));

    others.getFirst().machine().kill();
    cluster.runFor(Duration.ofMillis(10));
    var answer = probe.send(leader, question);

    cluster.runFor(Duration.ofMillis(200));
    assertThat(answer).isNotDone();
    cluster.runFor(Duration.ofMillis(100));
    assertThat(answer).isCompleted();
  }
}
