package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.DropFollower;
import dev.keel.protocol.wire.DataRequest.Fence;
import dev.keel.protocol.wire.DataRequest.Replicate;
import dev.keel.protocol.wire.DataRequest.Stop;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest.ReplaceFollower;
import dev.keel.simulator.Transmission;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A writer is told to drop a follower that it still needs. */
class DroppedFollowerTest {
  private static final String TOPIC = "arrivals";
  private static final Duration LONG = Duration.ofSeconds(10);
  private static final Duration SLOW_FLUSH = Duration.ofMillis(20);

  private final SimCluster cluster = new SimCluster(1, 5, StorageSettings.DEFAULT);
  private final Segment segment = cluster.createTopic(TOPIC).ranges().getFirst();
  private final SimBroker writer = cluster.writerOf(TOPIC);
  private final SimBroker needed = cluster.withDisk(segment.placement().followers().getFirst());
  private final SimBroker other = cluster.withDisk(segment.placement().followers().getLast());
  private final RawClient probe = RawClient.posingAsBroker(cluster);

  @BeforeEach
  void writeToAll() {
    cluster.publish(TOPIC, "a1");
    cluster.runFor(Duration.ofMillis(100));
  }

  /** Or the other follower and the replacement would make a majority that never saw the record. */
  @Test
  @Reaches(Mark.WRITER_KEEPS_A_NEEDED_FOLLOWER)
  void aRecordThatTheOtherFollowerLacksOutlivesTheWriter() {
    replicateOnlyTo(List.of(needed));
    cluster.publish(TOPIC, "a2");

    dismiss();
    writer.machine().wipe();

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2");
  }

  /** Or the writer's own disk and the replacement would. */
  @Test
  @Reaches(Mark.WRITER_KEEPS_A_NEEDED_FOLLOWER)
  void aRecordThatTheWriterHasNotFlushedOutlivesTheOtherFollower() {
    replicateOnlyTo(List.of(needed, other));
    writer.machine().drive().slowFlushesBy(LONG);
    cluster.publish(TOPIC, "a2");

    dismiss();
    writer.machine().cutPower();
    other.machine().wipe();
    writer.machine().drive().slowFlushesBy(Duration.ZERO);
    writer.start();
    cluster.giveUp(other);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2");
  }

  /** An idle follower lacks nothing, however long it has been down. */
  @Test
  @Reaches(Mark.WRITER_KEEPS_A_NEEDED_FOLLOWER)
  void recordsDoNotWaitForAReplacementWhileTheOtherFollowerIsDown() {
    other.machine().kill();
    cluster.runFor(Duration.ofSeconds(2));
    hold(ReplaceFollower.class, sent -> true);

    dismiss();
    Duration start = cluster.world().now();
    cluster.publish(TOPIC, "a2");

    assertThat(cluster.world().now().minus(start)).isLessThan(Duration.ofMillis(100));
  }

  /**
   * The seal is proposed before the replacement is on record, and applied after. If it fenced the
   * old followers, the writer and the replacement would go on acknowledging past the segment's end.
   */
  @Test
  @Reaches(Mark.FOLLOWERS_CHANGE_AS_A_SEAL_BEGINS)
  void aSealProposedRightBehindAReplacementShutsTheWriterOut() {
    Producer producer = cluster.client().producer();
    cluster.await(producer.send(TOPIC, "a", "a2"));
    cluster.runFor(Duration.ofMillis(100));
    hold(Stop.class, sent -> true);
    hold(Notice.Fenced.class, sent -> true);
    hold(Fence.class, sent -> sent.to().equals(writer.machine().name()));
    hold(
        Replicate.class,
        sent ->
            sent.from().equals(writer.machine().name())
                && sent.to().equals(other.machine().name()));
    cluster.brokers().forEach(broker -> broker.machine().drive().slowFlushesBy(SLOW_FLUSH));

    cluster.await(
        probe.send(
            writer, new DropFollower(segment.id(), segment.placement().followers().getFirst())));
    cluster.runFor(SLOW_FLUSH.dividedBy(2));
    cluster.await(cluster.admin().split(TOPIC, Bytes.utf8("a")));
    cluster.await(producer.send(TOPIC, "a", "a3"));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }

  /** Whatever the answer, there is then time for a replacement to be put on record. */
  private void dismiss() {
    var answer =
        probe.send(
            writer, new DropFollower(segment.id(), segment.placement().followers().getFirst()));
    cluster.runUntil(answer::isDone);
    cluster.runFor(Duration.ofMillis(100));
  }

  private void replicateOnlyTo(List<SimBroker> brokers) {
    hold(
        Replicate.class,
        sent -> brokers.stream().noneMatch(broker -> broker.machine().name().equals(sent.to())));
  }

  private void hold(Class<?> kind, Predicate<Transmission> which) {
    cluster
        .world()
        .tap(
            sent -> {
              Frame frame = Frame.CODEC.decode(sent.frame());
              if (kind.isInstance(frame instanceof Frame.Call call ? call.request() : frame)
                  && which.test(sent)) {
                sent.hold(LONG);
              }
            });
  }
}
