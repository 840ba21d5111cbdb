package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ReadRecord;
import dev.keel.client.RecordId;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.Mark;
import dev.keel.protocol.segment.Segment;
import dev.keel.simulator.testing.Reaches;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Readers run through random faults, a vnode's recovery and a revival. None may pass a record, lost
 * or brought back, without being told. {@code -Dkeel.recoveries=N} runs more seeds.
 */
@SuppressWarnings("NullAway.Init") // The fields are made from the seed.
class RandomRecoveryTest {
  private static final List<String> KEYS = List.of("a", "b", "c", "d");

  private record Stored(RecordId id, String value) {}

  private final Set<Stored> acknowledged = new HashSet<>();
  private final List<CompletableFuture<?>> sends = new ArrayList<>();
  private DoomedVnode vnode;
  private SimCluster cluster;
  private RandomChoices random;
  private boolean sending = true;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("keel.recoveries", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Reaches(inSomeCase = Mark.READER_MEETS_A_POSSIBLE_GAP)
  void noReaderPassesARecordUntold(int seed) {
    vnode = new DoomedVnode(seed);
    cluster = vnode.cluster;
    random = new RandomChoices(cluster.world().random());
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withSegments(1024, 0));
    // A topic with no copy left would be lost altogether.
    vnode.rollUntil(
        TOPIC, replicas -> replicas.stream().filter(vnode.doomed::contains).count() < 2);
    vnode.publish(TOPIC, "a-first");
    List<SkippingReader> readers = new ArrayList<>();
    readers.add(new SkippingReader(cluster, TOPIC, Start.EARLIEST));
    keepSending(cluster.newClient().keel().producer());

    if (random.oneIn(2)) {
      vnode.leaveSurvivorBehind();
    }
    IntStream.range(0, random.from(2, 8)).forEach(step -> disturb());
    sending = false;
    recoverFrom(random.oneIn(3) ? hideATail() : anyLoss());
    readers.add(new SkippingReader(cluster, TOPIC, Start.EARLIEST));
    KEYS.forEach(key -> cluster.publish(TOPIC, key + "-last"));

    readers.forEach(reader -> KEYS.forEach(key -> reader.eventsUpTo(key + "-last")));
    Set<Stored> kept = storedOf(readers.getLast().records);
    readers.forEach(reader -> assertToldOfAllThatItMissed(reader, kept));
  }

  private void keepSending(Producer producer) {
    if (sending) {
      String key = random.any(KEYS);
      String value = key + sends.size();
      sends.add(
          producer
              .send(TOPIC, key, value)
              .thenAccept(
                  receipt ->
                      receipt.id().ifPresent(id -> acknowledged.add(new Stored(id, value)))));
      cluster.world().after(random.millis(5, 80), () -> keepSending(producer));
    }
  }

  private void disturb() {
    Segment segment = random.any(cluster.describe(TOPIC).ranges());
    SimBroker writer = cluster.withDisk(segment.placement().writer());
    Bytes key = Bytes.utf8(random.any(KEYS));
    switch (random.from(0, 4)) {
      case 0 -> sends.add(cluster.admin().split(TOPIC, key));
      case 1 -> sends.add(cluster.admin().merge(TOPIC, key));
      default -> {
        if (!vnode.replicas().contains(writer)) {
          cluster.isolate(writer);
        }
      }
    }
    cluster.runFor(random.millis(50, 2500));
  }

  /** The vnode's replicas seal a segment below its writer's tail, and alone hold what follows. */
  private List<SimBroker> hideATail() {
    cluster.world().heal();
    cluster.runFor(Duration.ofSeconds(10));
    List<SimBroker> lost =
        cluster.await(cluster.admin().freshView()).map().replicasOf(vnode.id).stream()
            .map(cluster::withDisk)
            .toList();
    if (vnode
        .tryToRollUntil(TOPIC, on -> !lost.containsAll(on) && lost.containsAll(on.subList(1, 3)))
        .isEmpty()) {
      return lost;
    }
    KEYS.forEach(key -> vnode.publish(TOPIC, key + "-before"));
    Segment failed = cluster.describe(TOPIC).ranges().getFirst();
    SimBroker writer = cluster.withDisk(failed.placement().writer());
    RawClient raw = new RawClient(cluster);
    cluster.world().partition(List.of(writer.machine()), DoomedVnode.machinesOf(lost));
    sends.add(raw.produce(writer, failed, 0, 1, random.any(KEYS) + "-tail"));
    cluster.runFor(random.millis(100, 3000));
    var unused = vnode.tryToRollUntil(TOPIC, lost::containsAll);
    cluster.publish(TOPIC, random.any(KEYS) + "-after");
    cluster.runFor(random.millis(0, 1000));
    return lost;
  }

  private List<SimBroker> anyLoss() {
    List<SimBroker> lost = new ArrayList<>(vnode.doomed);
    Segment last = random.any(cluster.describe(TOPIC).ranges());
    SimBroker third = cluster.withDisk(random.any(last.placement().replicas()));
    if (!random.oneIn(3) && !lost.contains(third)) {
      lost.add(third);
    }
    return lost;
  }

  private void recoverFrom(List<SimBroker> lost) {
    vnode.lose(lost);
    vnode.recover();
    cluster.runFor(Duration.ofSeconds(5));
    if (!cluster.describe(TOPIC).offline().isEmpty()) {
      cluster.await(cluster.admin().reviveTopic(TOPIC));
    }
    cluster.runUntil(() -> sends.stream().allMatch(CompletableFuture::isDone));
  }

  /** A lost record is told of in its place. One that came back is told of before any new one. */
  private void assertToldOfAllThatItMissed(SkippingReader reader, Set<Stored> kept) {
    Set<Stored> got = storedOf(reader.records);
    assertThat(got).as("each record once").hasSameSizeAs(reader.records);
    assertThat(got)
        .as("a skip passes no acknowledged record that is there")
        .containsAll(kept.stream().filter(acknowledged::contains).toList());
    Set<Stored> missed = new HashSet<>(kept);
    missed.addAll(acknowledged);
    missed.removeAll(got);
    for (Stored record : missed) {
      List<String> around =
          reader.events.subList(
              kept.contains(record) ? 0 : eventBefore(reader, record) + 1,
              kept.contains(record) ? reader.events.size() : eventAfter(reader, record));
      assertThat(around)
          .as("told of %s", record.value())
          .containsAnyOf("POSSIBLE_GAP", "CURSOR_EXPIRED");
    }
  }

  private static int eventBefore(SkippingReader reader, Stored missed) {
    return ofKey(reader, missed).entrySet().stream()
        .filter(each -> each.getValue() < positionOf(missed.id()))
        .mapToInt(Map.Entry::getKey)
        .max()
        .orElse(-1);
  }

  private static int eventAfter(SkippingReader reader, Stored missed) {
    return ofKey(reader, missed).entrySet().stream()
        .filter(each -> each.getValue() > positionOf(missed.id()))
        .mapToInt(Map.Entry::getKey)
        .min()
        .orElseThrow();
  }

  /** The positions of that key's records, by their places among the events. */
  private static Map<Integer, Long> ofKey(SkippingReader reader, Stored missed) {
    Map<Integer, Long> positions = new LinkedHashMap<>();
    var records = reader.records.iterator();
    for (int i = 0; i < reader.events.size(); i++) {
      if (Character.isLowerCase(reader.events.get(i).charAt(0))) {
        ReadRecord record = records.next();
        if (record.key().toUtf8().charAt(0) == missed.value().charAt(0)) {
          positions.put(i, positionOf(record.id()));
        }
      }
    }
    return positions;
  }

  private static long positionOf(RecordId id) {
    return ByteBuffer.wrap(id.toBytes()).getLong(Long.BYTES + Integer.BYTES);
  }

  private static Set<Stored> storedOf(List<ReadRecord> records) {
    Set<Stored> stored = new HashSet<>();
    records.forEach(record -> stored.add(new Stored(record.id(), record.value().toUtf8())));
    return stored;
  }
}
