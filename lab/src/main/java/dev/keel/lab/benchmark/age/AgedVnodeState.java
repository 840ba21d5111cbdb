package dev.keel.lab.benchmark.age;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.DeletedTopics;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.SegmentPage;
import dev.keel.broker.topic.state.TopicSnapshotItem;
import dev.keel.broker.topic.state.VnodeClock;
import dev.keel.broker.vnode.VnodeState;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.TopicName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Builds the snapshot of one of Tidewater's 64 vnodes at an age: 312 topics, each of which has
 * sealed 36 segments a day. Those of the {@link AgePlan}'s copies that have its topics are among
 * them. No broker has records of the others.
 */
record AgedVnodeState(AgePlan plan, List<DiskId> disks, long nowMillis) {
  static final int TOPICS = AgePlan.TOPICS / 64;

  /** Between two segment numbers of a topic. It divides the distance between a topic's copies. */
  private static final int NUMBER_STEP = 160;

  private static final long RECORDS_A_SEGMENT = 160_000;
  private static final long BYTES_A_SEGMENT = 43_000_000;
  private static final MetadataSettings PACKING = MetadataSettings.DEFAULT;

  static String topicName(int topic) {
    return "feed-" + topic;
  }

  static int segmentsOfEachTopic(AgePlan plan) {
    return (int) (AgePlan.firstNumberOf(plan.hours()) / NUMBER_STEP);
  }

  List<Bytes> snapshot() {
    var state = new VnodeState(PACKING, () -> {});
    state.topics().restore(new TopicSnapshotItem.Counters(1, DeletedTopics.NONE, 0));
    long uptimeMillis = Duration.ofDays(plan.days()).toMillis();
    state.topics().restore(new TopicSnapshotItem.Clock(VnodeClock.NEW.raisedTo(uptimeMillis)));
    IntStream.range(0, TOPICS)
        .parallel()
        .mapToObj(this::itemsOf)
        .toList()
        .forEach(items -> items.forEach(state.topics()::restore));
    return state.snapshot();
  }

  private List<TopicSnapshotItem> itemsOf(int topic) {
    var name = new TopicName(topicName(topic));
    int sealed = segmentsOfEachTopic(plan);
    SegmentId first = firstSegmentOf(topic);
    Segment active = segment(first, sealed);
    List<TopicSnapshotItem> items = new ArrayList<>();
    items.add(
        new TopicSnapshotItem.TopicHeader(
            name,
            first.topic(),
            TopicSettings.DEFAULT,
            0,
            1,
            active.id().number() + 1,
            StepFunction.ZERO,
            List.of(0L),
            0,
            List.of(),
            Term.NONE));
    items.add(
        new TopicSnapshotItem.Active(
            new ActiveRange(active, 1, 0, List.of(), null, false, List.of(), Term.NONE)));
    for (int from = 0; from < sealed; from += PACKING.segmentsPerPage()) {
      int end = Math.min(sealed, from + PACKING.segmentsPerPage());
      items.add(new TopicSnapshotItem.SealedPage(page(first, from, end)));
    }
    return items;
  }

  private static SegmentId firstSegmentOf(int topic) {
    SegmentId copy =
        IntStream.range(0, AgePlan.TOPICS)
            .mapToObj(number -> AgePlan.segment(0, number))
            .filter(segment -> segment.topic().value() == topic)
            .findFirst()
            .orElseThrow();
    return new SegmentId(copy.topic(), copy.number() % NUMBER_STEP);
  }

  private Bytes page(SegmentId first, int from, int end) {
    SegmentPage page = SegmentPage.empty(first.topic());
    for (int block = from; block < end; block += PACKING.segmentsPerBlock()) {
      page =
          page.withBlock(
              IntStream.range(block, Math.min(end, block + PACKING.segmentsPerBlock()))
                  .mapToObj(index -> sealed(first, index))
                  .toList());
    }
    return page.encoded();
  }

  private SealedSegment sealed(SegmentId first, int index) {
    Segment segment = segment(first, index);
    long ageMillis = Duration.ofDays(plan.days()).toMillis();
    long sealedMillis = nowMillis - ageMillis + ageMillis * (index + 1) / segmentsOfEachTopic(plan);
    return new SealedSegment(
        segment,
        segment.start() + RECORDS_A_SEGMENT,
        BYTES_A_SEGMENT,
        sealedMillis - 500,
        sealedMillis,
        segment.placement().replicas(),
        sealedMillis - (nowMillis - ageMillis));
  }

  /** Its writer is a boot that has ended, so the active segment is rolled when it is next used. */
  private Segment segment(SegmentId first, int index) {
    List<DiskId> replicas = new ArrayList<>(disks);
    Collections.rotate(replicas, index + (int) first.topic().value());
    return new Segment(
        new SegmentId(first.topic(), first.number() + (long) NUMBER_STEP * index),
        KeyRange.ALL,
        index * RECORDS_A_SEGMENT,
        new Placement(replicas.getFirst(), new Boot(0), List.copyOf(replicas.subList(1, 3))));
  }
}
