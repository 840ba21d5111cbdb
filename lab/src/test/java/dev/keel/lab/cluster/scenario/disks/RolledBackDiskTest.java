package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.Tenure;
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

/**
 * A follower, the suspect, comes back with less than it acknowledged to the writer. Its continuity
 * proof goes back too, so only its peers can tell.
 */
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
  private Map<String, Bytes> memoryAtBackup = suspect.machine().runDirectory().copy();

  @Test
  void aRewoundMachineAnswersOnlyInANewTenureAndCatchesUp() {
    cluster.publish("arrivals", "a1");
    cluster.runFor(TO_REMEMBER);
    rewind();

    suspect.start();

    assertNeverAnswersInItsOldTenure();
    assertThat(hasANewTenure(suspect)).isTrue();
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void whoeverGotTheLastAcknowledgmentHoldsTheWatermarkAtOnce() {
    acknowledgeToTheWriterAlone();
    rewind();

    suspect.start();

    assertNeverAnswersInItsOldTenure();
    assertThat(hasANewTenure(suspect)).isTrue();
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
    takeBackup();
    cluster.createTopic(name);
    rewind();

    suspect.start();

    assertNeverAnswersInItsOldTenure();
  }

  @Test
  void aMajorityWaitsBrieflyForASlowPeersWatermark() {
    acknowledgeToTheWriterAlone();
    rewind();
    var slow = Duration.ofMillis(30);
    cluster.world().setLatency(suspect.machine(), writer.machine(), slow, slow);
    bystander.start();
    cluster.runFor(WHILE);

    suspect.start();

    assertNeverAnswersInItsOldTenure();
  }

  @Test
  void andLongerForOneThatGossipHoldsToBeAlive() {
    acknowledgeToTheWriterAlone();
    rewind();
    bystander.start();
    cluster.runFor(WHILE);
    cluster.world().partition(List.of(suspect.machine()), List.of(writer.machine()));
    cluster.world().after(Duration.ofMillis(800), cluster.world()::heal);

    suspect.start();

    assertNeverAnswersInItsOldTenure();
  }

  @Test
  void withNoMajorityToAskItAnswersNothing() {
    cluster.isolate(suspect);

    suspect.restart();

    assertNeverAnswersInItsOldTenure();
    cluster.world().heal();
    cluster.awaitAnswer(() -> peer.send(suspect, new Fence(segment)), any -> true);
    assertThat(hasANewTenure(suspect)).isFalse();
  }

  @Test
  void aPeersWatermarkSurvivesAPowerCut() {
    acknowledgeToTheWriterAlone();
    rewind();
    cluster.runFor(TO_REMEMBER);
    writer.machine().cutPower();
    assertThat(suspect.wouldBeQuarantinedBy(writer)).isTrue();
    assertThat(suspect.wouldBeQuarantinedBy(bystander)).isFalse();

    cluster.brokers().forEach(SimBroker::start);

    assertNeverAnswersInItsOldTenure();
  }

  @Test
  void aLatePeerDetectsARollbackThoughTheBrokerHasSinceWrittenAndRestarted() {
    acknowledgeToTheWriterAlone();
    rewind();

    writer.machine().pause();
    bystander.start();
    suspect.start();
    cluster.createTopic("other");
    IntStream.range(0, 50).forEach(i -> cluster.publish("other", "b" + i));
    suspect.restart();
    cluster.publish("other", "c");
    cluster.runFor(WHILE);
    assertThat(hasANewTenure(suspect)).isFalse();

    writer.machine().resume();

    cluster.runUntil(() -> hasANewTenure(suspect));
    assertNeverAnswersInItsOldTenure();
  }

  @Test
  void anAcknowledgmentThatArrivesAfterTheQuestionIsStillHeldAgainstIt() {
    var producer = cluster.client().producer();
    cluster.await(producer.send("arrivals", "a", "a1"));
    bystander.machine().kill();
    cluster.runFor(WHILE);
    takeBackup();
    var slow = Duration.ofMillis(100);
    cluster.world().setLatency(suspect.machine(), writer.machine(), slow, slow);
    var sent = producer.send("arrivals", "a", "a2");
    cluster.runFor(slow.plusMillis(20));
    cluster.world().clearDelays();

    rewind();
    suspect.start();

    cluster.runFor(WHILE);
    assertThat(hasANewTenure(suspect)).isTrue();
    bystander.start();
    cluster.await(sent);
  }

  @Test
  void repeatedRestartsDoNotEraseAPeersWatermark() {
    acknowledgeToTheWriterAlone();
    rewind();
    var slow = Duration.ofMillis(30);
    cluster.world().setLatency(suspect.machine(), writer.machine(), slow, slow);
    for (int starts = 0; starts < 10; starts++) {
      suspect.restart();
      cluster.runFor(Duration.ofMillis(110));
    }
    assertThat(hasANewTenure(suspect)).isFalse();

    bystander.start();

    assertNeverAnswersInItsOldTenure();
  }

  @Test
  void aWritersOwnLastFlushReachesItsPeersByGossip() {
    cluster.publish("arrivals", "a1");
    cluster.runFor(WHILE);
    Drive.Copy before = writer.machine().drive().copy();
    var memory = writer.machine().runDirectory().copy();
    cluster.await(peer.produce(segment, 0, 1, "a2"));
    cluster.runFor(Duration.ofMillis(600));

    writer.machine().drive().restore(before);
    writer.machine().runDirectory().replaceAll(memory);
    writer.start();

    cluster.runFor(WHILE);
    assertThat(hasANewTenure(writer)).isTrue();
  }

  @Test
  void aJournalThatHasLostItsEndIsAnOldDisk() {
    acknowledgeToTheWriterAlone();
    suspect.machine().kill();
    String last =
        FileKind.JOURNAL.fileName(FileKind.JOURNAL.numbers(suspect.machine().disk()).getLast());
    suspect.machine().drive().truncate(last, suspect.machine().drive().sizeOf(last) - 1);

    suspect.start();

    assertNeverAnswersInItsOldTenure();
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
    takeBackup();
    cluster.publish("arrivals", "a3");
  }

  private void takeBackup() {
    backup = suspect.machine().drive().copy();
    memoryAtBackup = suspect.machine().runDirectory().copy();
  }

  private void rewind() {
    suspect.machine().drive().restore(backup);
    suspect.machine().runDirectory().replaceAll(memoryAtBackup);
  }

  private void assertNeverAnswersInItsOldTenure() {
    Duration end = cluster.world().now().plus(WHILE);
    while (cluster.world().now().compareTo(end) < 0) {

      var answer = peer.sendAfresh(suspect, new Fence(segment));
      cluster.runFor(Duration.ofMillis(10));
      assertThat(
              answer.isDone()
                  && !answer.isCompletedExceptionally()
                  && answer.join().tenure().equals(Tenure.FIRST)
                  && suspect.timesQuarantined() == 0)
          .as("answered")
          .isFalse();
    }
  }

  private boolean hasANewTenure(SimBroker broker) {
    return broker
        .node()
        .view()
        .filter(
            view ->
                view.tenureOf(view.map().brokerNamed(broker.id()).orElseThrow().disk())
                    .isAfter(Tenure.FIRST))
        .isPresent();
  }
}
