package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.Fence;
import dev.keel.simulator.Drive;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A follower, the suspect, comes back with less than it acknowledged to the writer. */
class RolledBackDiskTest {
  private static final Duration TO_REMEMBER = Duration.ofSeconds(1);
  private static final Duration WHILE = Duration.ofSeconds(3);

  private final SimCluster cluster = new SimCluster(3, 3, StorageSettings.DEFAULT);
  private final Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
  private final SimBroker writer = cluster.writerOf("arrivals");
  private final SimBroker suspect = cluster.withDisk(segment.placement().followers().get(0));
  private final SimBroker bystander = cluster.withDisk(segment.placement().followers().get(1));
  private final RawClient peer = RawClient.posingAsBroker(cluster);
  private Drive.Copy backup = suspect.machine().drive().copy();
  private Map<String, Bytes> memoryAtBackup = Map.of();

  @Test
  void aRestoredCopyNeverAnswersAndGoesOnAsAnEmptyDiskOfTheCluster() {
    cluster.publish("arrivals", "a1");
    cluster.runFor(TO_REMEMBER);
    suspect.machine().drive().restore(backup);
    List<String> files = suspect.machine().disk().list();

    suspect.start();

    assertNeverAnswers();
    assertThat(suspect.timesQuarantined()).isOne();
    assertThat(suspect.machine().disk().list())
        .containsAll(
            files.stream()
                .filter(file -> !file.equals("reserve"))
                .map(file -> "aside-1." + file)
                .toList());
    cluster.awaitStatus(
        status -> status.view().map().serving().stream().anyMatch(this::isSuccessor));
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void whoeverGotTheLastAcknowledgmentHoldsTheWatermarkAtOnce() {
    acknowledgeToTheWriterAlone();
    suspect.machine().drive().restore(backup);

    suspect.start();

    assertNeverAnswers();
    assertThat(suspect.timesQuarantined()).isOne();
  }

  @Test
  void aLeaderThatGotTheLastEntryAcknowledgedHoldsTheWatermarkAtOnce() {
    String name =
        IntStream.range(0, 100)
            .mapToObj(i -> "topic-" + i)
            .filter(each -> cluster.leaderFor(each).equals(writer))
            .findFirst()
            .orElseThrow();
    bystander.machine().kill();
    cluster.runFor(WHILE);
    backup = suspect.machine().drive().copy();
    cluster.createTopic(name);
    suspect.machine().drive().restore(backup);

    suspect.start();

    assertNeverAnswers();
  }

  @Test
  void aMajorityWaitsBrieflyForASlowPeersWatermark() {
    acknowledgeToTheWriterAlone();
    suspect.machine().drive().restore(backup);
    var slow = Duration.ofMillis(30);
    cluster.world().setLatency(suspect.machine(), writer.machine(), slow, slow);
    bystander.start();
    cluster.runFor(WHILE);

    suspect.start();

    assertNeverAnswers();
  }

  @Test
  void andLongerForOneThatGossipHoldsToBeAlive() {
    acknowledgeToTheWriterAlone();
    suspect.machine().drive().restore(backup);
    bystander.start();
    cluster.runFor(WHILE);
    cluster.world().partition(List.of(suspect.machine()), List.of(writer.machine()));
    cluster.world().after(Duration.ofMillis(800), cluster.world()::heal);

    suspect.start();

    assertNeverAnswers();
  }

  @Test
  void withNoMajorityToAskItAnswersNothing() {
    cluster.isolate(suspect);

    suspect.restart();

    assertNeverAnswers();
    cluster.world().heal();
    cluster.awaitAnswer(() -> peer.send(suspect, new Fence(segment)), any -> true);
    assertThat(suspect.timesQuarantined()).isZero();
  }

  @Test
  void aPeersWatermarkSurvivesAPowerCut() {
    acknowledgeToTheWriterAlone();
    suspect.machine().drive().restore(backup);
    cluster.runFor(TO_REMEMBER);
    writer.machine().cutPower();
    assertThat(suspect.wouldBeQuarantinedBy(writer)).isTrue();
    assertThat(suspect.wouldBeQuarantinedBy(bystander)).isFalse();

    cluster.brokers().forEach(SimBroker::start);

    assertNeverAnswers();
  }

  @Test
  void aLatePeerDetectsARollbackThoughTheBrokerHasSinceWrittenAndRestarted() {
    acknowledgeToTheWriterAlone();
    suspect.machine().drive().restore(backup);
    suspect.machine().runDirectory().replaceAll(memoryAtBackup); // Or it could write nothing.
    writer.machine().pause();
    bystander.start();
    suspect.start();
    cluster.createTopic("other");
    IntStream.range(0, 50).forEach(i -> cluster.publish("other", "b" + i));
    suspect.restart();
    cluster.publish("other", "c");
    cluster.runFor(WHILE);
    assertThat(suspect.timesQuarantined()).isZero();

    writer.machine().resume();

    cluster.runUntil(() -> suspect.timesQuarantined() == 1);
    assertNeverAnswers();
  }

  @Test
  void anAcknowledgmentThatArrivesAfterTheQuestionIsStillHeldAgainstIt() {
    var producer = cluster.client().producer();
    cluster.await(producer.send("arrivals", "a", "a1"));
    bystander.machine().kill();
    cluster.runFor(WHILE);
    backup = suspect.machine().drive().copy();
    var slow = Duration.ofMillis(100);
    cluster.world().setLatency(suspect.machine(), writer.machine(), slow, slow);
    var sent = producer.send("arrivals", "a", "a2");
    cluster.runFor(slow.plusMillis(20));
    cluster.world().clearDelays();

    suspect.machine().drive().restore(backup);
    suspect.start();

    cluster.runFor(WHILE);
    assertThat(suspect.timesQuarantined()).isOne();
    bystander.start();
    cluster.await(sent);
  }

  @Test
  void repeatedRestartsDoNotEraseAPeersWatermark() {
    acknowledgeToTheWriterAlone();
    suspect.machine().drive().restore(backup);
    var slow = Duration.ofMillis(30);
    cluster.world().setLatency(suspect.machine(), writer.machine(), slow, slow);
    for (int starts = 0; starts < 10; starts++) {
      suspect.restart();
      cluster.runFor(Duration.ofMillis(110));
    }
    assertThat(suspect.timesQuarantined()).isZero();

    bystander.start();

    assertNeverAnswers();
  }

  @Test
  void aWritersOwnLastFlushReachesItsPeersByGossip() {
    cluster.publish("arrivals", "a1");
    cluster.runFor(WHILE);
    Drive.Copy before = writer.machine().drive().copy();
    cluster.await(peer.produce(segment, 0, 1, "a2"));
    cluster.runFor(Duration.ofMillis(600));

    writer.machine().drive().restore(before);
    writer.start();

    cluster.runFor(WHILE);
    assertThat(writer.timesQuarantined()).isOne();
  }

  @Test
  void aJournalThatHasLostItsEndIsAnOldDisk() {
    acknowledgeToTheWriterAlone();
    suspect.machine().kill();
    String last =
        FileKind.JOURNAL.fileName(FileKind.JOURNAL.numbers(suspect.machine().disk()).getLast());
    suspect.machine().drive().truncate(last, suspect.machine().drive().sizeOf(last) - 1);

    suspect.start();

    assertNeverAnswers();
    assertThat(suspect.timesQuarantined()).isOne();
  }

  /**
   * Takes a backup, and then has the suspect acknowledge one record while the bystander is down.
   */
  private void acknowledgeToTheWriterAlone() {
    cluster.publish("arrivals", "a1");
    bystander.machine().kill();
    cluster.publish("arrivals", "a2");
    cluster.runFor(WHILE);
    backup = suspect.machine().drive().copy();
    memoryAtBackup = suspect.machine().runDirectory().copy();
    cluster.publish("arrivals", "a3");
  }

  private void assertNeverAnswers() {
    Duration end = cluster.world().now().plus(WHILE);
    while (cluster.world().now().compareTo(end) < 0) {

      var answer = peer.sendAfresh(suspect, new Fence(segment));
      cluster.runFor(Duration.ofMillis(10));
      assertThat(answer.isDone() && !answer.isCompletedExceptionally()).as("answered").isFalse();
    }
  }

  private boolean isSuccessor(Broker broker) {
    return broker.id().equals(suspect.id())
        && !segment.placement().replicas().contains(broker.disk());
  }
}
