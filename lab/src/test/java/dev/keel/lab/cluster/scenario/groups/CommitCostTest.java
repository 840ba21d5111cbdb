package dev.keel.lab.cluster.scenario.groups;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One vnode takes 500 commits a second, from members that each commit every two. */
class CommitCostTest {
  private static final int GROUPS = 1_000;
  private static final int CLUSTERS = 24;
  private static final Duration PERIOD = ofSeconds(2);

  private SimCluster cluster = new SimCluster(new World(1), 3, 1, StorageSettings.DEFAULT);
  private long raftFrames;
  private long commits;

  @BeforeEach
  void commitSteadily() {
    cluster.createTopic("arrivals");
    IntStream.range(0, GROUPS)
        .mapToObj(i -> cluster.client().join("group-" + i, List.of("arrivals"), Start.EARLIEST))
        .toList()
        .forEach(joining -> commitAfter(somePartOf(PERIOD), cluster.await(joining)));
    runForAPeriod();
    runForAPeriod();
  }

  @Test
  void aCommitCostsLessThanHalfARaftMessage() {
    cluster
        .world()
        .tap(sent -> raftFrames += Frame.CODEC.decode(sent.frame()) instanceof Notice.Raft ? 1 : 0);
    commits = 0;

    runForAPeriod();

    System.out.printf("%d commits took %d Raft messages.%n", commits, raftFrames);
    assertThat(commits).isGreaterThan(GROUPS * 9 / 10).isGreaterThan(2 * raftFrames);
  }

  /** It is compared with a request that is proposed at once. */
  @Test
  void aMemberThatCommitsEveryBatchIsNotHeldWithTheCrowd() {
    Segment segment = cluster.createTopic("alarms").ranges().getFirst();
    var noTail =
        new OrphanedTail(
            new TopicName("alarms"), segment.id(), 0, 1, segment.placement().writer(), false);
    var member = cluster.await(cluster.client().join("pager", List.of("alarms"), Start.EARLIEST));
    Duration spent = Duration.ZERO;
    Duration spentUnheld = Duration.ZERO;

    for (int i = 0; i < 100; i++) {
      cluster.publish("alarms", "alarm");
      Delivery batch = cluster.await(member.poll(1, PERIOD));
      spent = spent.plus(timeOf(() -> member.commit(batch.cursor())));
      spentUnheld = spentUnheld.plus(timeOf(() -> cluster.admin().discardOrphans(noTail)));
    }

    assertThat(spent.dividedBy(100)).isLessThan(spentUnheld.dividedBy(100).plusMillis(1));
  }

  /** One cluster's mean is from 3.5 to over 6 ms by chance, so this takes that of many. */
  @Test
  void andItsCommitTakesUnderFiveMilliseconds() {
    Duration spent = Duration.ZERO;
    for (int seed = 1; seed <= CLUSTERS; seed++) {
      cluster = new SimCluster(new World(seed), 3, 1, StorageSettings.DEFAULT);
      commitSteadily();
      cluster.createTopic("alarms");
      var member = cluster.await(cluster.client().join("pager", List.of("alarms"), Start.EARLIEST));
      for (int i = 0; i < 100; i++) {
        cluster.publish("alarms", "alarm");
        Delivery batch = cluster.await(member.poll(1, PERIOD));
        spent = spent.plus(timeOf(() -> member.commit(batch.cursor())));
      }
      if (seed == 1) {
        assertThat(spent.dividedBy(100)).as("the first cluster alone").isLessThan(ofMillis(5));
      }
    }

    assertThat(spent.dividedBy(100 * CLUSTERS)).isLessThan(ofMillis(5));
  }

  /** With the usual disks, four flushes in a row can take as long as a hold. */
  @Test
  void norIsOneWhoseKeysAnotherIsWaitingFor() {
    cluster
        .brokers()
        .forEach(each -> each.machine().drive().setSteadyFlush(Duration.ofNanos(100_000)));
    cluster.createTopic("alarms", TopicSettings.DEFAULT.withMinRanges(2));
    var member = cluster.await(cluster.client().join("pager", List.of("alarms"), Start.EARLIEST));
    for (int i = 0; i < 5; i++) {
      runForAPeriod();
      cluster.publish("alarms", "a", "b", "c", "d", "e", "f", "g", "h");
      cluster.runFor(ofMillis(100));
      cluster.await(member.poll(100, PERIOD));
      var newcomer =
          cluster.await(cluster.client().join("pager", List.of("alarms"), Start.EARLIEST));
      Delivery last = cluster.await(member.poll(100, PERIOD));
      assertThat(last.revoking()).isTrue();

      Duration before = cluster.world().now();
      cluster.await(member.commit(last.cursor()));

      assertThat(cluster.world().now().minus(before)).isLessThan(ofMillis(3));
      newcomer.close();
    }
  }

  private Duration timeOf(Supplier<CompletableFuture<?>> call) {
    Duration before = cluster.world().now();
    cluster.await(call.get());
    return cluster.world().now().minus(before);
  }

  private void runForAPeriod() {
    cluster.publish("arrivals", "ship");
    cluster.runFor(PERIOD);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A commit that fails is not counted.
  private void commitAfter(Duration delay, GroupConsumer member) {
    cluster
        .world()
        .after(
            delay,
            () -> {
              member
                  .poll(10, Duration.ZERO)
                  .thenCompose(batch -> member.commit(batch.cursor()))
                  .thenRun(() -> commits++);
              commitAfter(PERIOD, member);
            });
  }

  private Duration somePartOf(Duration whole) {
    return Duration.ofNanos(cluster.world().random().nextLong(whole.toNanos()));
  }
}
