package dev.keel.lab.cluster.scenario.sealing;

import static dev.keel.lab.cluster.harness.SimCluster.valuesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.Locate;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SealingTest {
  private final SimCluster cluster = new SimCluster(2);
  private final Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
  private final SimBroker writer = cluster.writerOf("arrivals");
  private final List<SimBroker> followers = cluster.othersThan(writer);

  @Test
  void aKilledWriterIsReplacedAtOnce() {
    var feeds = KeyedLoad.trickle(cluster, "arrivals");
    cluster.runFor(Duration.ofSeconds(1));

    writer.machine().kill();
    cluster.runFor(Duration.ofSeconds(2));

    feeds.audit();
    assertThat(feeds.longestWait()).isLessThan(Duration.ofMillis(500));
  }

  @Test
  void aPausedWriterIsReplacedAndCommitsNothingOnWaking() {
    var feeds = KeyedLoad.trickle(cluster, "arrivals");
    cluster.runFor(Duration.ofSeconds(1));

    cluster.pause(writer, Duration.ofSeconds(8));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.awaitFailure(new RawClient(cluster).produce(segment, 0, 1, "late")).code())
        .isEqualTo(ErrorCode.MOVED);
    feeds.audit();
    assertThat(feeds.longestWait()).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void aRestartedWriterNeverResumesItsSegment() {
    writer.restart();
    cluster.publish("arrivals", "a1");

    assertThat(cluster.describe("arrivals").ranges().getFirst().id()).isNotEqualTo(segment.id());
  }

  @Test
  @Reaches(Mark.WRITER_ABANDONS_A_PENDING_REQUEST)
  void anIsolatedWriterAcknowledgesNothing() {
    cluster.publish("arrivals", "a1");
    var probe = new RawClient(cluster);

    cluster.isolate(writer);
    var failure = cluster.awaitFailure(probe.produce(segment, 0, 1, "b1"));
    cluster.publish("arrivals", "a2");

    assertThat(failure.outcome()).isEqualTo(Outcome.UNKNOWN);
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2");
  }

  @Test
  @Reaches(Mark.SEAL_FILLS_A_SHORTER_COPY)
  void aRecordThatOneFollowerMissedOutlivesItsWriterAndThenTheOther() {
    cluster.publish("arrivals", "a1");
    followers.get(0).machine().kill();
    cluster.publish("arrivals", "a2");

    writer.machine().kill();
    followers.get(0).start();
    cluster.publish("arrivals", "a3");
    followers.get(1).machine().kill();
    writer.start();

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }

  @Test
  void aFollowerThatWasAwayIsCaughtUpWithNoSeal() {
    var feeds = KeyedLoad.trickle(cluster, "arrivals");
    cluster.runFor(Duration.ofSeconds(1));

    followers.get(0).machine().kill();
    cluster.runFor(Duration.ofSeconds(3));
    followers.get(0).start();
    cluster.runFor(Duration.ofSeconds(3));
    followers.get(1).machine().kill();
    cluster.runFor(Duration.ofSeconds(3));

    feeds.audit();
    assertThat(cluster.describe("arrivals").ranges()).containsExactly(segment);
  }

  @Test
  void aReplicaThatMissedASealedSegmentIsFilledIn() {
    var absent = followers.get(0);
    absent.machine().kill();
    cluster.publish("arrivals", "a1");
    cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));
    cluster.awaitStatus(status -> status.underReplicated() > 0);

    absent.start();
    cluster.awaitStatus(status -> status.isServing() && status.underReplicated() == 0);

    assertThat(cluster.await(new RawClient(cluster).read(absent, segment, 1)).runs()).hasSize(1);
  }

  @Test
  void whatWasAcknowledgedSurvivesAPowerCutOfEveryBroker() {
    var feeds = new KeyedLoad(cluster, "arrivals", 3, 8).at(2000);
    cluster.runFor(Duration.ofSeconds(2));

    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    cluster.brokers().forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(2));

    feeds.audit();
  }

  @Test
  @Reaches(Mark.SEAL_FILLS_A_SHORTER_COPY)
  void aWipedBrokerDoesNotHelpAMajorityForget() {
    cluster.publish("arrivals", "a1");
    followers.get(0).machine().kill();
    cluster.publish("arrivals", "a2");

    followers.get(1).machine().kill();
    writer.machine().wipe();
    writer.start();
    followers.get(0).start();
    var tooEarly = cluster.awaitFailure(cluster.client().read("arrivals", Start.EARLIEST));
    followers.get(1).start();

    assertThat(tooEarly.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2");
  }

  @Test
  void aBatchIsStoredOnceAndNeverOutOfTurn() {
    var probe = new RawClient(cluster);
    cluster.publish("arrivals", "a0");

    cluster.await(probe.produce(segment, 0, 1, "a1"));
    var early = cluster.awaitFailure(probe.produce(segment, 2, 3, "a3"));
    cluster.await(probe.produce(segment, 0, 1, "a1"));
    writer.restart();
    cluster.publish("arrivals", "a2");
    var lookUp =
        new Locate(
            new TopicName("arrivals"),
            null,
            KeySet.ALL.at(SegmentLocation.TAIL),
            List.of(),
            new ProducerId(1));
    var successor = cluster.await(probe.send(cluster.leaderFor("arrivals"), lookUp));

    assertThat(successor.history().lastSequence())
        .as("what is not to be sent again")
        .isEqualTo(StepFunction.flat(1));
    assertThat(early.code()).isEqualTo(ErrorCode.OUT_OF_ORDER);
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a0", "a1", "a2");
  }

  @Test
  void aReaderLeftWithASealedOutWriterIsSentOn() {
    cluster.publish("arrivals", "a1");
    var reader = cluster.await(cluster.newClient().keel().read("arrivals", Start.LATEST));
    var waiting = reader.poll(10, Duration.ofMinutes(1));
    cluster.runFor(Duration.ofSeconds(1));

    cluster.isolate(writer);
    cluster.publish("arrivals", "a2");

    assertThat(valuesOf(cluster.await(waiting).records())).containsExactly("a2");
  }

  @Test
  void segmentsRollBySizeAndHistoryIsReadFromDisk() {
    cluster.await(
        cluster
            .admin()
            .alterTopic("arrivals", settings -> settings.withSegments(16 << 10, 3_600_000)));
    var feeds = new KeyedLoad(cluster, "arrivals", 3, 8).at(1500);
    cluster.runFor(Duration.ofSeconds(20));
    feeds.stop();

    cluster.brokers().forEach(SimBroker::restart);

    feeds.audit();
    assertThat(cluster.describe("arrivals").sealedSegments()).isGreaterThan(10);
  }

  @Test
  void aSegmentRollsByAgeUnlessItIsIdle() {
    cluster.await(
        cluster.admin().alterTopic("arrivals", settings -> settings.withSegments(1 << 20, 5000)));
    cluster.publish("arrivals", "a1");

    cluster.runFor(Duration.ofSeconds(30));
    int whileIdle = cluster.describe("arrivals").sealedSegments();
    cluster.publish("arrivals", "a2");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(whileIdle).isZero();
    assertThat(cluster.describe("arrivals").sealedSegments()).isOne();
  }
}
