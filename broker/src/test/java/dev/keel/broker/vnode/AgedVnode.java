package dev.keel.broker.vnode;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.clock.MajorityTime;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.ReplicaTaskQueues;
import dev.keel.broker.topic.state.SealPlan;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.SealedSegmentIndex;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * One of Tidewater's 64 vnodes, with no retention. Each hour it seals 78 segments for their size
 * and makes 78 splits and as many merges. It also rolls each of its topics, which the default
 * settings no longer do.
 */
final class AgedVnode {
  private static final Codec<VnodeCommand> CODEC = Codec.of(VnodeCommand.class);
  private static final int TOPICS = 20_000 / 64;
  private static final int SPLITS_AN_HOUR = 5_000 / 64;

  final VnodeState state = new VnodeState(MetadataSettings.DEFAULT, () -> {});
  private final Random random = new Random(1);
  private final long[] disks = random.longs(400).toArray();
  private final List<Topic> topics;
  private long nowMillis = 1_800_000_000_000L;

  AgedVnode(int topicCount) {
    for (int i = 0; i < topicCount; i++) {
      apply(
          new TopicCommand.Create(
              new TopicName("feed-topic-" + i),
              new TopicId(random.nextLong()),
              TopicSettings.DEFAULT,
              placements(1),
              0));
    }
    topics = List.copyOf(state.topics().all());
  }

  static AgedVnode ofTidewater() {
    return new AgedVnode(TOPICS);
  }

  long sealedSegments() {
    return topics.stream().mapToLong(topic -> topic.sealedSegments().count()).sum();
  }

  void age(Duration duration) {
    for (long hour = 0; hour < duration.toHours(); hour++) {
      nowMillis += 3_600_000;
      apply(new TopicCommand.AgeProducers(new MajorityTime(nowMillis, nowMillis), nowMillis));
      topics.forEach(topic -> seal(topic, SealPlan.roll(KeyRange.ALL)));
      for (int i = 0; i < SPLITS_AN_HOUR * topics.size() / TOPICS; i++) {
        Topic topic = topics.get(random.nextInt(topics.size()));
        seal(topic, SealPlan.roll(KeyRange.ALL));
        seal(topic, SealPlan.split(KeyRange.ALL));
        seal(topic, SealPlan.merge(KeyRange.ALL));
      }
    }
  }

  /** No replica finishes a task meanwhile. */
  void expireOlderHalf() {
    for (Topic topic : topics) {
      SealedSegmentIndex sealed = topic.sealedSegments();
      for (int kept = sealed.count() / 2; sealed.count() > kept; ) {
        List<SegmentId> oldest =
            sealed.oldest(TopicCommand.MAX_SEGMENTS).stream().map(SealedSegment::id).toList();
        apply(
            new TopicCommand.Expire(
                topic.id(),
                topic.settings(),
                oldest,
                StepFunction.NONE,
                topic.boundaries().size(),
                List.of()));
      }
    }
  }

  private void seal(Topic topic, SealPlan plan) {
    List<ActiveRange> ending = List.copyOf(topic.ranges());
    List<SegmentId> ids = ending.stream().map(ActiveRange::id).toList();
    List<CopySummary> ends =
        ending.stream()
            .map(
                range ->
                    new CopySummary(
                        range.segment().start() + 100_000,
                        30_000_000,
                        nowMillis,
                        Map.of(new ProducerId(1), nowMillis)))
            .toList();
    apply(new TopicCommand.BeginSeal(topic.name(), ids, plan));
    apply(
        new TopicCommand.FinishSeal(
            topic.name(), ids, ends, plan, placements(plan.successors().size()), List.of(), 0, 0));
    apply(new TopicCommand.DateSegments(ids, nowMillis + random.nextInt(1_000), nowMillis));
    ReplicaTaskQueues tasks = state.topics().replicaTasks();
    for (DiskId replica : tasks.replicasWithTasks()) {
      List.copyOf(tasks.tasksOf(replica))
          .forEach(task -> apply(new TopicCommand.FinishReplicaTask(replica, task, null)));
    }
  }

  private List<Placement> placements(int count) {
    return random
        .ints(count, 0, disks.length - 2)
        .mapToObj(
            at ->
                new Placement(
                    new DiskId(disks[at]),
                    new Boot((3L << 32) + at),
                    List.of(new DiskId(disks[at + 1]), new DiskId(disks[at + 2]))))
        .toList();
  }

  private void apply(TopicCommand command) {
    assertThat(
            state.apply(
                CODEC.decode(CODEC.encode(new VnodeCommand.ForTopics(command, 0))), new Term(1)))
        .isInstanceOf(Result.Ok.class);
  }
}
