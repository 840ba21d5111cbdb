package dev.keel.lab.cluster.scenario.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cursor that stands lower for some keys than for others expires only if it missed a record. */
class CursorExpiryTest {
  private static final String TOPIC = "arrivals";
  private static final Duration A_WHILE = Duration.ofSeconds(5);
  private static final String LEFT = keyIn(KeyRange.ALL.halves().getFirst());
  private static final String RIGHT = keyIn(KeyRange.ALL.halves().getLast());

  private final SimCluster cluster = new SimCluster(6);
  private final TopicId id = cluster.createTopic(TOPIC).id();

  @Test
  void aGroupThatCommittedEveryRecordOfAParentSegmentReadsOn() {
    cluster.publish(TOPIC, LEFT + 1, LEFT + 2);
    cluster.await(cluster.admin().split(TOPIC, Bytes.EMPTY));
    List<GroupConsumer> members = List.of(join(Start.EARLIEST), join(Start.EARLIEST));
    cluster.runFor(A_WHILE);
    for (GroupConsumer member : members) {
      var delivery = cluster.await(member.poll(10, Duration.ofSeconds(1)));
      if (!delivery.records().isEmpty()) {
        cluster.await(member.commit(delivery.cursor()));
      }
    }
    Cursor committed = cluster.await(cluster.admin().describeGroup("billing")).committed();
    assertThat(committed).isEqualTo(cursorAt(2, 0));

    expireAll();
    cluster.publish(TOPIC, RIGHT + 1);

    assertThat(cluster.readValues(TOPIC, Start.from(committed))).containsExactly(RIGHT + 1);
  }

  /** The right half's one record lies several reads before the segment's end. */
  @Test
  void eachHalfOfAMergedRangeExpiresJustBelowItsOwnLastRecord() {
    cluster.await(cluster.admin().split(TOPIC, Bytes.EMPTY));
    cluster.await(cluster.admin().merge(TOPIC, Bytes.EMPTY));
    cluster.publish(TOPIC, RIGHT + 1);
    IntStream.range(0, 6).forEach(i -> cluster.publish(TOPIC, LEFT + " ".repeat(500_000)));

    expireAll();

    assertThat(cluster.readValues(TOPIC, Start.from(cursorAt(7, 1)))).isEmpty();
    assertExpired(cursorAt(7, 0));
    assertExpired(cursorAt(6, 1));
  }

  @Test
  void aSegmentThatNoReplicaCanReadIsDroppedAfterAMinute() {
    dropUnreadSegment(new SimCluster(6, 9, StorageSettings.DEFAULT));
  }

  /** Its control is {@link #aGroupThatCommittedEveryRecordOfAParentSegmentReadsOn}. */
  @Test
  void keysThatMayHaveHadNoRecordInItAreNotCalledExpired() {
    SimCluster large = new SimCluster(6, 9, StorageSettings.DEFAULT);
    String topic = dropUnreadSegment(large);
    StepFunction leftIsRead =
        StepFunction.over(KeyRange.ALL.halves().getFirst(), 1).max(StepFunction.ZERO);
    Cursor cursor = new DecodedCursor(Map.of(large.describe(topic).id(), leftIsRead), null);

    assertThat(refusalOf(large, topic, cursor)).isEqualTo(ErrorCode.POSSIBLE_GAP);
    Cursor unread = new DecodedCursor(Map.of(large.describe(topic).id(), StepFunction.ZERO), null);
    assertThat(refusalOf(large, topic, unread)).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    large.acceptPossibleGaps();
    assertThat(large.readValues(topic, Start.from(cursor))).isEmpty();
  }

  @Test
  void aGroupThatIsBelowItOnAllKeysIsToldSoThoughItHasTwoMembers() {
    SimCluster large = new SimCluster(6, 9, StorageSettings.DEFAULT);
    String topic = dropUnreadSegment(large);
    large.await(large.admin().split(topic, Bytes.EMPTY)); // The idle halves have been merged.
    assertThat(large.describe(topic).ranges()).hasSize(2);
    String group = topic; // So its vnode has a majority too.
    Start unread =
        Start.from(new DecodedCursor(Map.of(large.describe(topic).id(), StepFunction.ZERO), null));
    var first = large.await(large.client().join(group, List.of(topic), unread));
    large.await(large.client().join(group, List.of(topic), unread));
    large.runFor(Duration.ofSeconds(2));

    assertThat(large.awaitFailure(first.poll(1, Duration.ofSeconds(5))).code())
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void aFailureOfLongAgoDoesNotCountTowardsThatMinute() {
    SimCluster large = new SimCluster(6, 9, StorageSettings.DEFAULT);
    String topic = loseExpiredSegment(large);
    large.runFor(Duration.ofSeconds(20));
    retain(large, topic, TopicSettings.UNLIMITED);
    large.runFor(Duration.ofMinutes(1));

    retain(large, topic, 5000);
    large.runFor(Duration.ofSeconds(50));

    assertThat(large.describe(topic).sealedSegments()).isOne();
  }

  private static void retain(SimCluster cluster, String topic, long millis) {
    cluster.await(
        cluster
            .admin()
            .alterTopic(topic, old -> old.withRetention(millis, TopicSettings.UNLIMITED)));
  }

  private static String dropUnreadSegment(SimCluster large) {
    String topic = loseExpiredSegment(large);
    large.runFor(Duration.ofSeconds(50));
    assertThat(large.describe(topic).sealedSegments()).isOne();
    large.runFor(Duration.ofSeconds(40));
    assertThat(large.describe(topic).sealedSegments()).isZero();
    return topic;
  }

  private static String loseExpiredSegment(SimCluster large) {
    List<DiskId> root = large.await(large.admin().view()).map().replicasOf(VnodeId.ROOT);
    for (int i = 0; i < 100; i++) {
      String topic = large.createTopic("topic-" + i).name().value();
      List<DiskId> holders = segmentReplicas(large, topic);
      if (Collections.disjoint(holders, vnodeReplicas(large, topic))
          && keepsMajority(root, holders)) {
        large.publish(topic, LEFT + 1);
        large.await(large.admin().split(topic, Bytes.EMPTY));
        if (large.describe(topic).ranges().stream()
            .allMatch(half -> keepsMajority(half.placement().replicas(), holders))) {
          return expireAndLose(large, topic, holders.stream().map(large::withDisk).toList());
        }
      }
    }
    throw new AssertionError("No topic can lose its first segment and nothing else.");
  }

  private static boolean keepsMajority(List<DiskId> replicas, List<DiskId> lost) {
    return replicas.stream().filter(lost::contains).count() * 2 < replicas.size();
  }

  private static String expireAndLose(SimCluster large, String topic, List<SimBroker> holders) {
    large.await(
        large.admin().alterTopic(topic, old -> old.withRetention(5000, TopicSettings.UNLIMITED)));

    holders.forEach(holder -> holder.machine().kill());
    large.runFor(Duration.ofMinutes(2));
    holders.forEach(holder -> large.await(large.admin().drains().remove(holder.toString())));
    return topic;
  }

  private static List<DiskId> segmentReplicas(SimCluster cluster, String topic) {
    return cluster.describe(topic).ranges().getFirst().placement().replicas();
  }

  private static List<DiskId> vnodeReplicas(SimCluster cluster, String topic) {
    ClusterMap map = cluster.await(cluster.admin().view()).map();
    return map.replicasOf(map.ring().ownerOf(topic));
  }

  private void expireAll() {
    cluster.await(
        cluster.admin().alterTopic(TOPIC, old -> old.withRetention(5000, TopicSettings.UNLIMITED)));
    cluster.runFor(Duration.ofSeconds(12));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEmpty();
  }

  private void assertExpired(Cursor cursor) {
    assertThat(refusalOf(cluster, TOPIC, cursor)).isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  private static ErrorCode refusalOf(SimCluster cluster, String topic, Cursor cursor) {
    var reader = cluster.await(cluster.client().read(topic, Start.from(cursor)));
    return cluster.awaitFailure(reader.poll(10, A_WHILE)).code();
  }

  private Cursor cursorAt(long left, long right) {
    List<KeyRange> halves = KeyRange.ALL.halves();
    return new DecodedCursor(
        Map.of(
            id,
            StepFunction.over(halves.getFirst(), left)
                .max(StepFunction.over(halves.getLast(), right))),
        null);
  }

  private GroupConsumer join(Start start) {
    return cluster.await(cluster.client().join("billing", List.of(TOPIC), start));
  }

  private static String keyIn(KeyRange range) {
    return Stream.of("a", "b", "c", "d", "e", "f")
        .filter(key -> range.contains(KeyRange.hash(Bytes.utf8(key))))
        .findFirst()
        .orElseThrow();
  }
}
