package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ClientRequestCounter;
import dev.keel.lab.cluster.scenario.fixture.ManyStreamsLoad;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.protocol.wire.Frame;
import dev.keel.simulator.Machine;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.journal.FlushWatermarkFile;
import dev.keel.storage.journal.JournalSettings;
import dev.keel.storage.sorted.SortedFileSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More is offered than the cluster can take, or than its readers will. */
class OverloadTest {
  private static final Duration A_WHILE = Duration.ofSeconds(5);
  private static final StorageSettings USUAL = StorageSettings.DEFAULT;
  private static final int NO_BATCH_IS_LARGE = Integer.MAX_VALUE;
  private static final NewRecord LARGE =
      new NewRecord(Bytes.utf8("a"), Bytes.wrap(Incompressible.bytes(10_000)), Map.of());

  /** How many records were stored when far too many were offered, and what was refused. */
  private record Outcome(long stored, Set<String> refusals, long sentBytes) {}

  /** Unlike an outcome's count, this includes records that outwaited the spell of their offer. */
  private long acknowledged;

  /**
   * The sorter flushes four times for each sort, and so falls behind the journal. Two sorts' worth
   * of unsorted records overload the store, so refusals do not depend on a lucky seed.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void disksThatCannotKeepUpKeepTheirPaceAndLittleIsSentInVain(long seed) {
    StorageSettings settings = sixteenth(NO_BATCH_IS_LARGE, USUAL.sorted().stepBytes() / 4);
    Outcome outcome = overloadSlowDisks(seed, settings.withOverloadBytes(2 * settings.sortBytes()));

    assertThat(outcome.refusals()).contains("OVERLOADED");
    assertThat(outcome.stored()).isGreaterThan(4_000);
  }

  /** With the usual four sorts' worth, the producer often slows down before it is refused. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void soDoTheSameDisksWithMoreMemoryForUnsortedRecords(long seed) {
    StorageSettings settings = sixteenth(NO_BATCH_IS_LARGE, USUAL.sorted().stepBytes() / 4);
    assertThat(overloadSlowDisks(seed, settings).stored()).isGreaterThan(5_000);
  }

  /** Each sort is twice as large and is flushed in one step, so the sorter has time to spare. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void soDoDisksWhoseSorterKeepsUp(long seed) {
    Outcome outcome =
        overloadSlowDisks(seed, sixteenth(NO_BATCH_IS_LARGE, USUAL.sorted().stepBytes() * 4, 2));

    assertThat(outcome.refusals()).isEmpty();
    assertThat(outcome.stored()).isGreaterThan(5_000);
  }

  /** Here the sorter only just keeps up, or just fails to, so a refusal is no fault. */
  @Test
  void soDoDisksWhoseSorterIsAtItsLimit() {
    Outcome outcome =
        overloadSlowDisks(1, sixteenth(NO_BATCH_IS_LARGE, USUAL.sorted().stepBytes()));

    assertThat(outcome.stored()).isGreaterThan(5_000);
  }

  /** The sorter is at its limit here too. */
  @Test
  void disksWithManySmallRetainedJournalFilesKeepTheirPace() {
    assertThat(
            overloadSlowDisks(
                    1, sixteenth(USUAL.sorted().largeBatchBytes(), USUAL.sorted().stepBytes()))
                .stored())
        .isGreaterThan(5_000);
  }

  /** If they were written twice, under 15,000 would be stored. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void withLargeBatchesTheSorterKeepsUpWithEvenASlowJournal(long seed) {
    Outcome outcome = overloadSlowDisks(seed, quarter());

    assertThat(outcome.refusals()).isEmpty();
    assertThat(outcome.stored()).isGreaterThan(17_000);
  }

  /** Each group now pays two slow fsyncs, which costs about a third. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void disksOnWhichTheWatermarkIsSlowTooKeepTheirPace(long seed) {
    Outcome outcome = overloadSlowDisks(new SimCluster(seed, 3, quarter()));

    assertSentLittleMoreThanStored(outcome);
    assertThat(outcome.refusals()).isEmpty();
    assertThat(outcome.stored()).isGreaterThan(11_000);
  }

  /** Its floor is the quick watermark's, less the same third. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void soDoSuchDisksWhoseSorterCannotKeepUp(long seed) {
    StorageSettings settings = sixteenth(NO_BATCH_IS_LARGE, USUAL.sorted().stepBytes() / 4);
    Outcome outcome =
        overloadSlowDisks(
            new SimCluster(seed, 3, settings.withOverloadBytes(2 * settings.sortBytes())));

    assertThat(outcome.refusals()).contains("OVERLOADED");
    assertThat(outcome.stored()).isGreaterThan(4_000 * 2 / 3);
  }

  /** A probe of one record would take these disks as long as a whole window does. */
  @Test
  void aRefusalIsFollowedByNoProbeIfAnEarlierBatchIsThenStored() {
    StorageSettings settings = sixteenth(NO_BATCH_IS_LARGE, USUAL.sorted().stepBytes() / 4);
    SimCluster cluster = new SimCluster(1, 3, settings.withOverloadBytes(2 * settings.sortBytes()));
    ClientRequestCounter requests = new ClientRequestCounter(cluster);
    cluster.createTopic(
        "arrivals",
        TopicSettings.DEFAULT.withSegments(1 << 30, TopicSettings.DEFAULT.segmentMillis()));
    cluster
        .brokers()
        .forEach(broker -> broker.machine().drive().slowFlushesBy(Duration.ofMillis(60)));
    Producer producer = cluster.client().producer(ProducerOptions.DEFAULT.withBufferBytes(8 << 20));
    storedOf(cluster, producer, 3200);
    requests.startAfresh();
    AtomicBoolean lastAnswerWasOk = new AtomicBoolean();
    AtomicLong needlessProbes = new AtomicLong();
    cluster
        .world()
        .tap(
            sent -> {
              Frame frame = Frame.CODEC.decode(sent.frame());
              if (sent.to().startsWith("client")
                  && (frame instanceof Frame.Answer || frame instanceof Frame.Refusal)) {
                sent.onArrival(() -> lastAnswerWasOk.set(frame instanceof Frame.Answer));
              } else if (frame instanceof Frame.Call call
                  && call.request() instanceof Produce produce
                  && produce.sequences().length == 1
                  && lastAnswerWasOk.get()) {
                needlessProbes.incrementAndGet();
              }
            });

    storedOf(cluster, producer, 3200);
    storedOf(cluster, producer, 3200);

    assertThat(requests.byKind()).containsKey("OVERLOADED");
    assertThat(needlessProbes).hasValue(0);
  }

  /** A sixteenth of the usual, so that it is soon overloaded. */
  private static StorageSettings sixteenth(int largeBatchBytes, int stepBytes) {
    return sixteenth(largeBatchBytes, stepBytes, 1);
  }

  private static StorageSettings sixteenth(int largeBatchBytes, int stepBytes, long sortScale) {
    return new StorageSettings(
        new JournalSettings(1 << 20, 8, 1 << 20),
        sorted(USUAL.sorted().smallFileBytes(), largeBatchBytes, stepBytes),
        sortScale * (2 << 20),
        Duration.ofSeconds(10),
        2 << 20,
        sortScale * (8 << 20),
        64 << 10,
        USUAL.scrubBytesPerSecond(),
        2);
  }

  /**
   * In the usual proportions, in which a retained journal file is too large to merge and takes
   * several flushes.
   */
  private static StorageSettings quarter() {
    JournalSettings journal = USUAL.journal();
    return new StorageSettings(
        new JournalSettings(journal.fileBytes() / 4, journal.filesKept(), journal.bufferBytes()),
        sorted(
            USUAL.sorted().smallFileBytes() / 4,
            USUAL.sorted().largeBatchBytes(),
            USUAL.sorted().stepBytes()),
        USUAL.sortBytes() / 4,
        USUAL.sortPeriod(),
        USUAL.cacheBytes() / 4,
        USUAL.overloadBytes() / 4,
        USUAL.headroomBytes(),
        USUAL.scrubBytesPerSecond(),
        USUAL.readers());
  }

  private static SortedFileSettings sorted(int smallFileBytes, int largeBatchBytes, int stepBytes) {
    SortedFileSettings usual = USUAL.sorted();
    return new SortedFileSettings(
        usual.blockBytes(),
        usual.blocksPerPage(),
        stepBytes,
        usual.compactionWidth(),
        usual.youngFiles(),
        smallFileBytes,
        usual.largestFileBytes(),
        largeBatchBytes / 32,
        largeBatchBytes,
        usual.openFiles(),
        usual.catalogRows());
  }

  /**
   * The limits in these tests compare the sorter with a journal that pays one slow fsync for each
   * group. So the watermark's is left quick.
   */
  private Outcome overloadSlowDisks(long seed, StorageSettings settings) {
    SimCluster cluster = new SimCluster(seed, 3, settings);
    cluster
        .brokers()
        .forEach(broker -> broker.machine().drive().keepFlushesPrompt(FlushWatermarkFile.FILE));
    Outcome outcome = overloadSlowDisks(cluster);
    assertSentLittleMoreThanStored(outcome);
    return outcome;
  }

  private static void assertSentLittleMoreThanStored(Outcome outcome) {
    assertThat(outcome.sentBytes())
        .isLessThan(outcome.stored() * RecordPacker.sizeOf(LARGE) * 3 / 2);
  }

  /** Offers far more than they can take, and sees that they keep their pace. */
  private Outcome overloadSlowDisks(SimCluster cluster) {
    ClientRequestCounter clientRequestCounter = new ClientRequestCounter(cluster);
    cluster.createTopic(
        "arrivals",
        TopicSettings.DEFAULT.withSegments(1 << 30, TopicSettings.DEFAULT.segmentMillis()));
    cluster
        .brokers()
        .forEach(broker -> broker.machine().drive().slowFlushesBy(Duration.ofMillis(60)));
    SimClient feed = cluster.newClient();
    Producer producer = feed.keel().producer(ProducerOptions.DEFAULT.withBufferBytes(8 << 20));
    long atTheLimit = storedOf(cluster, producer, 800) + storedOf(cluster, producer, 800);
    assertThat(atTheLimit).isLessThan(2 * 800 * A_WHILE.toSeconds());
    clientRequestCounter.startAfresh();
    long sentBefore = feed.machine().bytesSent();
    acknowledged = 0;

    long farBeyond = storedOf(cluster, producer, 3200) + storedOf(cluster, producer, 3200);

    assertThat(farBeyond).isGreaterThan(atTheLimit * 3 / 4);
    long sentBytes = feed.machine().bytesSent() - sentBefore;
    assertThat(sentBytes).isLessThan(acknowledged * RecordPacker.sizeOf(LARGE) * 6 / 5);
    Set<String> kinds = new TreeSet<>(clientRequestCounter.byKind().keySet());
    assertThat(kinds).isSubsetOf("OVERLOADED", "OUT_OF_ORDER");
    storedOf(cluster, producer, 100);
    assertThat(storedOf(cluster, producer, 100)).isGreaterThan(90 * A_WHILE.toSeconds());
    return new Outcome(farBeyond, kinds, sentBytes);
  }

  /** Each task takes half a millisecond, so the brokers can carry this only in large batches. */
  @Test
  void brokersOfferedTwentyTimesAsMuchSettleIntoCarryingItAndLoseNoMember() {
    SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
    ClientRequestCounter clientRequestCounter = new ClientRequestCounter(cluster);
    int topics = 600;
    ManyStreamsLoad manyStreamsLoad = new ManyStreamsLoad(cluster, topics);
    manyStreamsLoad.sendAt(1);
    cluster.runFor(Duration.ofSeconds(2));
    cluster.brokers().forEach(broker -> broker.machine().slowTasksBy(Duration.ofMillis(1)));

    manyStreamsLoad.sendAt(20);
    cluster.runFor(A_WHILE.multipliedBy(2));
    long before = manyStreamsLoad.delivered();
    long dueInAWhile = 3L * 20 * topics * A_WHILE.toSeconds();
    manyStreamsLoad.takeLongestWait();
    cluster.runFor(A_WHILE);
    assertThat(manyStreamsLoad.delivered() - before).isGreaterThan(dueInAWhile * 9 / 10);
    cluster.runFor(A_WHILE.multipliedBy(2));
    assertThat(manyStreamsLoad.delivered() - before).isGreaterThan(3 * dueInAWhile * 95 / 100);
    assertThat(manyStreamsLoad.takeLongestWait()).isLessThan(A_WHILE);

    manyStreamsLoad.sendAt(1);
    cluster.runFor(A_WHILE);
    clientRequestCounter.startAfresh();
    manyStreamsLoad.finish();
    assertThat(clientRequestCounter.byKind()).isEmpty();
  }

  @Test
  void hundredsOfStuckReadersHoldBoundedMemoryAndDelayNobody() {
    SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
    Segment segment = cluster.createTopic("archive").ranges().getFirst();
    Producer producer = cluster.client().producer();
    Stream.generate(() -> producer.send("archive", LARGE))
        .limit(400)
        .toList()
        .forEach(cluster::await);
    Machine broker = cluster.writerOf("archive").machine();
    var healthy = cluster.await(cluster.client().read("archive", Start.LATEST));
    long mostHeldBytes = 0;

    for (int i = 0; i < 300; i++) {
      new RawClient(cluster).askForEverythingAndFreeze(segment);
      Duration start = cluster.world().now();
      cluster.publish("archive", "a" + i);
      assertThat(cluster.await(healthy.poll(1, A_WHILE)).records()).hasSize(1);
      assertThat(cluster.world().now().minus(start)).isLessThan(Duration.ofMillis(100));
      mostHeldBytes = Math.max(mostHeldBytes, broker.backlogBytes());
    }

    assertThat(mostHeldBytes).isBetween(64L << 20, 300L << 20);
  }

  /** Offers records for a while, and says how many of them were stored in that time. */
  private long storedOf(SimCluster cluster, Producer producer, int perSecond) {
    AtomicLong stored = new AtomicLong();
    for (int tick = 0; tick < 100 * A_WHILE.toSeconds(); tick++) {
      for (int i = 0; i < perSecond / 100; i++) {
        var unused =
            producer
                .send("arrivals", LARGE)
                .thenRun(stored::incrementAndGet)
                .thenRun(() -> acknowledged++);
      }
      cluster.runFor(Duration.ofMillis(10));
    }
    return stored.get();
  }
}
