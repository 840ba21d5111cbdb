package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.DrainProgress;
import dev.keel.client.DrainProgress.State;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.disks.LateRollback;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.ClusterRequest.GetWatermarks;
import dev.keel.protocol.wire.DataRequest.CheckWatermarks;
import dev.keel.protocol.wire.DataRequest.Fence;
import dev.keel.protocol.wire.DataRequest.MeasureCopies;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.Frame;
import dev.keel.simulator.Drive;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer comes back with records beyond the end at which its followers sealed the segment. */
class OrphanedTailTest {
  private static final Duration WHILE = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(3, 3, StorageSettings.DEFAULT);
  private final Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
  private final SimBroker writer = cluster.writerOf("arrivals");
  private final SimBroker follower = cluster.othersThan(writer).getFirst();
  private final SimBroker bystander = cluster.othersThan(writer).getLast();
  private final LateRollback rollback = new LateRollback(cluster, writer);
  private final RawClient peer = RawClient.posingAsBroker(cluster);

  @Test
  void acknowledgedRecordsThatALateRollbackSealedOutAreReportedUntilTheyAreDiscarded() {
    cluster.publish("arrivals", "a1");

    OrphanedTail tail = sealOutByRollback("a2", "a3");

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a4");
    assertThat(export(tail)).containsExactly("a2", "a3");
    assertThat(SimCluster.valuesOf(cluster.await(cluster.admin().readOrphans(tail, tail.to() - 1))))
        .containsExactly("a3");
    cluster.await(cluster.admin().discardOrphans(tail));
    assertThat(status().orphanedTails()).isEmpty();
    assertThat(cluster.awaitFailure(cluster.admin().readOrphans(tail, tail.from())).code())
        .isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void theyCannotBeReadUnderTheNameOfAnotherTopic() {
    OrphanedTail tail = sealOutByRollback("a2");
    Ring ring = cluster.await(cluster.admin().view()).map().ring();
    String neighbour =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "other-" + i)
            .filter(name -> ring.ownerOf(name).equals(ring.ownerOf("arrivals")))
            .findFirst()
            .orElseThrow();
    var forged =
        new OrphanedTail(
            new TopicName(neighbour),
            tail.segment(),
            tail.from(),
            tail.to(),
            tail.holder(),
            tail.revived());

    assertThat(cluster.awaitFailure(cluster.admin().readOrphans(forged, tail.from())).code())
        .isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void theyAreKeptThoughTheSegmentWasSealedEmpty() {
    OrphanedTail tail = sealOutByRewind();

    assertThat(export(tail)).containsExactly("a2");
    cluster.await(cluster.admin().discardOrphans(tail));
    assertWriterDeletesItsCopy();
  }

  @Test
  void retentionSparesThem() {
    cluster.publish("arrivals", "a1");
    OrphanedTail tail = sealOutByRewind();

    cluster.await(cluster.admin().alterTopic("arrivals", OrphanedTailTest::withShortRetention));
    cluster.awaitAnswer(
        () -> cluster.admin().describeTopic("arrivals"), topic -> topic.sealedSegments() == 0);
    cluster.runFor(WHILE);

    assertThat(export(tail)).containsExactly("a2");
    cluster.await(cluster.admin().discardOrphans(tail));
    assertWriterDeletesItsCopy();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evenIfItPassesThemWhileTheirHolderIsAwayForDays(boolean sealedEmpty) {
    if (!sealedEmpty) {
      cluster.publish("arrivals", "a1");
    }
    sealWithoutTheWriter("a2");
    cluster.addBroker();
    cluster.await(cluster.admin().alterTopic("arrivals", OrphanedTailTest::withShortRetention));
    cluster.awaitStatus(
        status -> status.view().map().broker(segment.placement().writer()).isEmpty());
    for (int day = 0; day < 3; day++) {
      cluster.brokers().forEach(broker -> broker.machine().clock().skip(Duration.ofDays(1)));
      cluster.runFor(WHILE);
    }
    assertThat(cluster.describe("arrivals").sealedSegments()).isZero();

    writer.start();
    cluster.runFor(Duration.ofSeconds(30));

    OrphanedTail tail = status().orphanedTails().getFirst();
    assertThat(export(tail)).containsExactly("a2");
    cluster.await(cluster.admin().discardOrphans(tail));
    assertWriterDeletesItsCopy();
  }

  @Test
  void theyAreReportedThoughTheRolledBackDiskIsWipedBeforeItIsCaught() {
    sealWithoutTheWriter("a2");
    cluster.runFor(WHILE);
    cluster.addBroker();
    cluster.awaitStatus(
        status -> status.view().map().serving().size() == 3 && status.underReplicated() == 0);
    follower.machine().wipe();
    follower.start();

    writer.start();

    OrphanedTail tail =
        cluster.awaitStatus(status -> !status.orphanedTails().isEmpty()).orphanedTails().getFirst();
    assertThat(export(tail)).containsExactly("a2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 0})
  void andThoughTheirHolderCrashedAtOnce(int millisToLive) {
    rollback.lose(
        () -> {
          cluster.publish("arrivals", "a2");
          cluster.runFor(Duration.ofMillis(millisToLive));
        });
    cluster.publish("arrivals", "a4");

    writer.start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(status().orphanedTails()).as("the listed tails").hasSize(1);
  }

  @Test
  void andThoughItIsTheWriterThatIsRestored() {
    bystander.machine().kill();
    cluster.runFor(WHILE);
    Drive.Copy backup = writer.machine().drive().copy();
    cluster.publish("arrivals", "a2");
    follower.machine().cutPower();
    writer.machine().drive().restore(backup);
    writer.start();
    bystander.start();
    cluster.giveUp(follower);
    cluster.publish("arrivals", "a4");

    follower.start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(status().orphanedTails()).hasSize(1);
  }

  /** The writer's disk is slow, so the followers alone hold the record. */
  @Test
  void aRecordThatOnlyTheFollowersHeldOutlivesTheRestoreOfOne() {
    cluster.publish("arrivals", "a1");
    cluster.runFor(WHILE);
    Drive.Copy backup = follower.machine().drive().copy();
    writer.machine().drive().setUsualFlush(WHILE, WHILE);
    // So the bystander cannot tell that the follower was restored.
    cluster.world().cut(follower.machine(), bystander.machine());
    cluster.publish("arrivals", "a2");
    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    follower.machine().drive().restore(backup);

    cluster.world().heal();
    writer.machine().drive().setSteadyFlush(Duration.ofMillis(1));
    writer.start();
    follower.start();
    cluster.runFor(Duration.ofSeconds(30));
    bystander.start();

    assertThat(cluster.awaitStatus(status -> status.underReplicated() == 0).orphanedTails())
        .isEmpty();
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2");
  }

  /** The first run is the control: the writer has died before the record is sent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordThatItsProducerResentIsNotAmongThem(boolean reachesTheWriter) {
    var producer = cluster.client().producer();
    sealWithoutTheWriter(
        () -> {
          cluster.await(producer.send("arrivals", "a", "a3"));
          cluster.runFor(Duration.ofSeconds(1));
          follower.machine().pause();
          if (!reachesTheWriter) {
            writer.machine().kill();
          }
          var unused = producer.send("arrivals", "a", "resent");
          cluster.runFor(Duration.ofMillis(100));
        },
        "a2");

    writer.start();

    OrphanedTail tail =
        cluster.awaitStatus(status -> !status.orphanedTails().isEmpty()).orphanedTails().getFirst();
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsOnlyOnce("resent");
    assertThat(toRepublish(tail)).as("the records to republish").containsExactly("a2", "a3");
  }

  /** Its numbers have gaps, its records are all equal, and it sends more before it can resend. */
  @Test
  void anEqualRecordThatWasAcknowledgedIsStillAmongThem() {
    var producer = cluster.client().producer();
    cluster.await(cluster.admin().split("arrivals", Bytes.utf8("a")));
    SimBroker holder =
        cluster.withDisk(
            cluster.describe("arrivals").ranges().stream()
                .filter(range -> range.keys().contains(KeyRange.hash(Bytes.utf8("a"))))
                .findFirst()
                .orElseThrow()
                .placement()
                .writer());
    SimBroker restored = cluster.othersThan(holder).getFirst();
    SimBroker away = cluster.othersThan(holder).getLast();
    away.machine().kill();
    cluster.runFor(WHILE);
    Drive.Copy backup = restored.machine().drive().copy();
    cluster.await(producer.send("arrivals", "a", "same"));
    restored.machine().pause();
    for (int i = 0; i < 4; i++) {
      Stream.of("a", "b", "c", "d", "e")
          .forEach(
              key -> {
                var unused = producer.send("arrivals", key, "same");
              });
      cluster.runFor(Duration.ofMillis(50));
      if (i == 1) {
        holder.machine().kill();
      }
    }
    restored.machine().drive().restore(backup);
    restored.start();
    away.start();
    cluster.giveUp(holder);
    cluster.await(producer.send("arrivals", "a", "same"));
    cluster.await(cluster.admin().merge("arrivals", Bytes.utf8("a")));
    holder.start();
    OrphanedTail tail =
        cluster.awaitStatus(status -> !status.orphanedTails().isEmpty()).orphanedTails().getFirst();

    assertThat(tail.records()).isGreaterThan(2);
    assertThat(toRepublish(tail)).containsExactly("same");
  }

  /** A seal records only the last few boots of a witness, and this one writes more in each. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4, 5, 6})
  void andThoughTheRestoredDiskRestartsOftenBeforeTheSeal(int restarts) {
    rollBackTheFollower(this::letWatermarksBeSaved, "a2");
    AtomicInteger left = new AtomicInteger(restarts);
    cluster
        .world()
        .tap(
            sent -> {
              if (left.get() > 0
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof Fence) {
                sent.hold(Duration.ofHours(1));
              }
            });
    for (; left.get() > 0; left.decrementAndGet()) {
      cluster.runFor(WHILE);
      cluster.createTopic("other-" + left);
      follower.restart();
    }
    cluster.awaitStatus(ClusterStatus::isServing);
    cluster.publish("arrivals", "a4");

    writer.start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(status().orphanedTails()).hasSize(1);
  }

  @Test
  void aDrainOfTheirHolderWaitsUntilTheyAreDiscarded() {
    OrphanedTail tail = sealOutByRewind();
    cluster.addBroker();
    cluster.awaitStatus(status -> status.view().map().serving().size() == 4);
    String holder = writer.toString();

    cluster.await(cluster.admin().drains().drain(holder));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.await(cluster.admin().drains().describe(holder)))
        .isEqualTo(new DrainProgress(holder, State.DRAINING, 0, 1));
    assertThat(export(tail)).containsExactly("a2");
    cluster.await(cluster.admin().discardOrphans(tail));
    cluster.awaitAnswer(
        () -> cluster.admin().drains().describe(holder),
        progress -> progress.state() == State.DRAINED);
  }

  /** The first request finds the tail, and the second begins its audit. */
  @ParameterizedTest
  @ValueSource(classes = {MeasureCopies.class, GetWatermarks.class})
  void norDoesTheirHolderLeaveBeforeItsTailHasBeenAudited(Class<?> delayed) {
    sealWithoutTheWriter("a2");
    cluster
        .world()
        .tap(
            sent -> {
              if (sent.to().equals(writer.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && delayed.isInstance(call.request())) {
                sent.hold(WHILE);
              }
            });
    cluster.addBroker();
    cluster.addBroker();
    writer.start();
    cluster.awaitStatus(status -> status.view().map().serving().size() >= 4);
    String holder = writer.toString();

    cluster.await(cluster.admin().drains().drain(holder));
    cluster.runFor(Duration.ofSeconds(30));
    DrainProgress waiting = cluster.await(cluster.admin().drains().describe(holder));
    assertThat(waiting.state()).isEqualTo(State.DRAINING);
    assertThat(waiting.vnodes()).isZero();

    cluster.await(cluster.admin().drains().remove(holder));
    cluster.runFor(WHILE);
    assertThat(cluster.await(cluster.admin().drains().describe(holder)).state())
        .isEqualTo(State.REMOVING);
  }

  @Test
  void aHolderThatIsDownIsNeverCalledDrained() {
    sealWithoutTheWriter("a2");
    cluster.addBroker();
    cluster.awaitStatus(status -> status.view().map().roster().size() == 4);
    String holder = writer.toString();

    cluster.await(cluster.admin().drains().drain(holder));

    DrainProgress end =
        cluster.awaitAnswer(
            () -> cluster.admin().drains().describe(holder),
            progress -> progress.state() != State.DRAINING);
    assertThat(end.state()).isEqualTo(State.ABSENT);
  }

  @Test
  void aFullBrokerIsDrainedThoughItCannotCompleteItsCopy() {
    follower.machine().kill();
    cluster.publish("arrivals", "a1");
    cluster.await(cluster.admin().split("arrivals", Bytes.utf8("a")));
    follower.machine().drive().limitTo(8 << 20);
    follower.start();
    cluster.addBroker();
    cluster.awaitStatus(status -> status.view().map().serving().size() == 4);

    cluster.await(cluster.admin().drains().drain(follower.toString()));

    cluster.awaitAnswer(
        () -> cluster.admin().drains().describe(follower.toString()),
        progress -> progress.state() == State.DRAINED);
  }

  @Test
  void theyGoWithTheirTopic() {
    sealOutByRewind();

    cluster.await(cluster.admin().deleteTopic("arrivals"));

    assertThat(status().orphanedTails()).isEmpty();
    assertWriterDeletesItsCopy();
  }

  @Test
  @Reaches(Mark.TAIL_IS_DISMISSED)
  void theUnacknowledgedTailOfAFailedWriterRaisesNoAlarmEvenIfAPeerIsLostLater() {
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).isEmpty();
    cluster.isolate(writer);
    var unacknowledged = peer.produce(segment, 0, 1, "a1");
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.await(readWritersCopy()).batches()).hasSize(1);
    assertThat(unacknowledged).isNotDone();
    writer.machine().kill();
    cluster.publish("arrivals", "a2");
    cluster.world().heal();

    writer.start();
    for (int look = 0; look < 50; look++) {
      assertThat(status().orphanedTails()).isEmpty();
      cluster.runFor(Duration.ofMillis(100));
    }
    follower.machine().kill();
    follower.machine().wipe();
    follower.start();
    cluster.runFor(WHILE);

    assertThat(status().orphanedTails()).isEmpty();
    assertWriterDeletesItsCopy();
  }

  /** The seal's witnesses may have restarted, before or after, and their word outlives them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Reaches(Mark.TAIL_IS_DISMISSED)
  void norIfAPeerIsLostBeforeTheAudit(boolean peerHasRestarted) {
    cluster.publish("arrivals", "a1");
    cluster.runFor(WHILE);
    cluster.isolate(writer);
    var unacknowledged = peer.produce(segment, 0, 1, "a2");
    cluster.runFor(Duration.ofMillis(100));
    assertThat(unacknowledged).isNotDone();
    writer.machine().kill();
    if (peerHasRestarted) {
      follower.restart();
    }
    cluster.publish("arrivals", "a3");
    cluster.world().heal();
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a3");
    follower.machine().wipe();
    follower.start();
    cluster.runFor(WHILE);

    writer.start();
    var tail = new ReadCopy(segment.id(), 1, 2, 1 << 20, true);
    cluster.awaitAnswer(() -> peer.sendAfresh(writer, tail), any -> true);
    cluster.awaitStatus(status -> status.isServing() && status.underReplicated() == 0);
    cluster.runFor(WHILE);

    assertThat(status().orphanedTails()).isEmpty();
  }

  @Test
  @Reaches(Mark.TAIL_IS_DISMISSED)
  void norIfTheHolderHearsThatPeerOnlyAfterFurtherRestarts() {
    cluster.publish("arrivals", "a1");
    cluster.runFor(WHILE);
    cluster.isolate(writer);
    var unused = peer.produce(segment, 0, 1, "a2");
    cluster.runFor(Duration.ofMillis(100));
    writer.machine().kill();
    follower.restart();
    cluster.publish("arrivals", "a3");
    cluster.world().heal();
    follower.restart();
    cluster.awaitStatus(ClusterStatus::isServing);
    follower.restart();
    cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof MeasureCopies
                  && follower.machine().isRunning()) {
                sent.hold(WHILE);
              }
            });

    writer.start();
    cluster.runFor(Duration.ofSeconds(3));
    follower.machine().wipe();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(status().orphanedTails()).isEmpty();
    var tail = new ReadCopy(segment.id(), 1, 2, 1 << 20, true);
    assertThat(cluster.await(peer.sendAfresh(writer, tail)).batches()).hasSize(1);
  }

  @Test
  @Reaches(Mark.TAIL_IS_DISMISSED)
  void norIfARestoreTakesBackABootOfThatPeerWhichCameAfterTheSeal() {
    cluster.publish("arrivals", "a1");
    cluster.runFor(WHILE);
    cluster.isolate(writer);
    var unacknowledged = peer.produce(segment, 0, 1, "a2");
    cluster.runFor(Duration.ofMillis(100));
    assertThat(unacknowledged).isNotDone();
    writer.machine().kill();
    cluster.publish("arrivals", "a3");
    cluster.world().heal();
    AtomicBoolean auditWaits = new AtomicBoolean(true);
    cluster
        .world()
        .tap(
            sent -> {
              if (auditWaits.get()
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof MeasureCopies) {
                sent.hold(WHILE);
              }
            });
    writer.start();
    cluster.runFor(Duration.ofSeconds(1));

    follower.machine().kill();
    Drive.Copy backup = follower.machine().drive().copy();
    follower.start();
    cluster.runFor(Duration.ofSeconds(1));
    follower.machine().drive().restore(backup);
    follower.start();
    cluster.runFor(WHILE);
    auditWaits.set(false);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(status().orphanedTails()).isEmpty();
  }

  @Test
  void aReplicaThatIsBehindAWatermarkFailsTheAudit() {
    var unmatched = new FlushWatermark(segment.placement().writer(), new Boot(1), 1);

    var answer = peer.send(writer, new CheckWatermarks(List.of(unmatched)));

    assertThat(cluster.awaitFailure(answer).code()).isEqualTo(ErrorCode.CONFLICT);
  }

  /**
   * The follower acknowledges the values, goes back with its memory to before them, and helps to
   * seal.
   */
  private void sealWithoutTheWriter(String... values) {
    sealWithoutTheWriter(this::letWatermarksBeSaved, values);
  }

  private void sealWithoutTheWriter(Runnable beforeTheCrash, String... values) {
    rollBackTheFollower(beforeTheCrash, values);
    cluster.awaitStatus(ClusterStatus::isServing);
    cluster.publish("arrivals", "a4");
  }

  private void rollBackTheFollower(Runnable beforeTheCrash, String... values) {
    rollback.rewindWithMemory(
        () -> {
          cluster.publish("arrivals", values);
          beforeTheCrash.run();
        });
  }

  private void letWatermarksBeSaved() {
    cluster.runFor(Duration.ofSeconds(1));
  }

  /** The follower is restored, an operator gives the writer up, and the writer comes back. */
  private OrphanedTail sealOutByRollback(String... values) {
    rollback.lose(() -> cluster.publish("arrivals", values));
    cluster.publish("arrivals", "a4");
    writer.start();
    cluster.runFor(Duration.ofSeconds(30));

    return onlyTail(values.length);
  }

  private OrphanedTail onlyTail(long records) {
    List<OrphanedTail> tails = status().orphanedTails();
    assertThat(tails).extracting(OrphanedTail::records).containsExactly(records);
    return tails.getFirst();
  }

  /** Here the holder stays in the cluster, with its copy. */
  private OrphanedTail sealOutByRewind() {
    sealWithoutTheWriter("a2");
    writer.start();
    cluster.runFor(WHILE);
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    cluster.runFor(WHILE);
    return onlyTail(1);
  }

  private static TopicSettings withShortRetention(TopicSettings settings) {
    return settings.withRetention(1_000, TopicSettings.UNLIMITED);
  }

  private List<String> export(OrphanedTail tail) {
    return SimCluster.valuesOf(cluster.await(cluster.admin().readOrphans(tail, tail.from())));
  }

  private List<String> toRepublish(OrphanedTail tail) {
    Set<Long> resent = cluster.await(cluster.admin().findResent(tail, false));
    List<String> values = export(tail);
    return IntStream.range(0, values.size())
        .filter(i -> !resent.contains(tail.from() + i))
        .mapToObj(values::get)
        .toList();
  }

  private ClusterStatus status() {
    return cluster.awaitStatus(ClusterStatus::isServing);
  }

  private CompletableFuture<ReadCopy.Batches> readWritersCopy() {
    return peer.sendAfresh(writer, new ReadCopy(segment.id(), 0, 1, 1 << 20, true));
  }

  private void assertWriterDeletesItsCopy() {
    cluster.runFor(WHILE);
    assertThat(cluster.awaitFailure(readWritersCopy()).code()).isEqualTo(ErrorCode.MOVED);
  }
}
