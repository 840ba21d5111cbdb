package dev.keel.lab.cluster.scenario.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Page;
import dev.keel.client.ReadRecord;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.BillingMember;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.protocol.Mark;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.simulator.Machine;
import dev.keel.simulator.ReachedMarks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Crashes a broker at every point of a split and of a merge. A seed always gives the same run, so
 * stopping it after one task, then two, and so on, visits every gap between two steps.
 */
class InterruptedSplitMergeTest {
  private static final Bytes KEY = Bytes.utf8("a");

  enum Change {
    SPLIT,
    MERGE
  }

  enum Victim {
    WRITER,
    VNODE_LEADER
  }

  @ParameterizedTest
  @CsvSource({"SPLIT, WRITER", "SPLIT, VNODE_LEADER", "MERGE, WRITER", "MERGE, VNODE_LEADER"})
  void aCrashBetweenAnyTwoStepsKeepsEveryPromise(Change change, Victim victim) {
    int tasks = new Run(change, victim).tasksUntilDone();

    List<Mark> reached =
        IntStream.rangeClosed(0, tasks)
            .parallel()
            .mapToObj(
                crashAfter -> {
                  var marks = new ReachedMarks();
                  new Run(change, victim).crashAfter(crashAfter, Machine::kill);
                  new Run(change, victim).crashAfter(crashAfter, Machine::cutPower);
                  return marks.toList();
                })
            .flatMap(List::stream)
            .toList();

    assertThat(tasks).isGreaterThan(50);
    assertThat(reached)
        .contains(
            victim == Victim.WRITER
                ? Mark.SEAL_FILLS_A_SHORTER_COPY
                : Mark.NEXT_LEADER_FINISHES_A_SEAL);
  }

  private static final class Run {
    private final SimCluster cluster = new SimCluster(5);
    private final BillingMember.BilledRecords billedRecords = new BillingMember.BilledRecords();
    private final Change change;
    private final KeyedLoad feeds;
    private final SimBroker victim;
    private final Page before;
    private final SimClient asker = cluster.newClient();
    private final CompletableFuture<TopicDescription> request;
    private final AtomicInteger tasks = new AtomicInteger();

    Run(Change change, Victim who) {
      this.change = change;
      cluster.createTopic("arrivals");
      if (change == Change.MERGE) {
        cluster.await(cluster.admin().split("arrivals", KEY));
      }
      feeds = KeyedLoad.trickle(cluster, "arrivals").at(400);
      new BillingMember(cluster, "billing", List.of("arrivals"), billedRecords);
      new BillingMember(cluster, "billing", List.of("arrivals"), billedRecords);
      victim = who == Victim.WRITER ? cluster.writerOf("arrivals") : cluster.leaderFor("arrivals");
      cluster.await(asker.keel().clusterAdmin().describeTopic("arrivals"));
      cluster.runFor(Duration.ofMillis(200));
      before =
          cluster.await(
              cluster
                  .await(cluster.client().read("arrivals", Start.EARLIEST))
                  .poll(25, Duration.ZERO));
      // Records are sent every 10 ms. The change begins just ahead of some, so that it meets them.

      long sent = feeds.total();
      cluster.runUntil(() -> feeds.total() > sent);
      cluster.runFor(Duration.ofMillis(7));
      ClusterAdmin admin = asker.keel().clusterAdmin();
      request =
          change == Change.SPLIT ? admin.split("arrivals", KEY) : admin.merge("arrivals", KEY);
    }

    /**
     * Counts on until producers have moved to the new ranges and had a record acknowledged there.
     */
    int tasksUntilDone() {
      cluster.runUntil(() -> tasks.incrementAndGet() > 0 && request.isDone());
      long sent = feeds.total();
      cluster.runUntil(() -> tasks.incrementAndGet() > 0 && feeds.acknowledged() > sent);
      return tasks.get();
    }

    void crashAfter(int count, Consumer<Machine> crash) {
      cluster.runUntil(() -> tasks.incrementAndGet() > count);
      crash.accept(victim.machine());
      cluster.runFor(Duration.ofMillis(300));
      feeds.stop();

      assertThat(cluster.await(request).ranges()).hasSize(change == Change.SPLIT ? 2 : 1);
      cluster.runUntil(() -> billedRecords.billed.size() >= feeds.total());
      List<ReadRecord> log = new ArrayList<>(before.records());
      log.addAll(cluster.read("arrivals", Start.from(before.cursor())).records());
      feeds.assertAllOnceInOrder(log);
      billedRecords.assertBalanced(log);
    }
  }
}
