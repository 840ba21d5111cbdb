package dev.keel.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.history.HardCase;
import dev.keel.lab.history.Verdict;
import dev.keel.lab.process.DevCluster;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Brokers are killed under load, while members come and go and ranges split and merge. */
class CrashIT {
  private static final List<Integer> BROKERS = List.of(0, 1, 2);

  @Test
  void everyPromiseOutlivesEachBrokerAndAllOfThem() {
    try (DevCluster cluster = DevCluster.start();
        Workload load = new Workload(cluster.servers())) {
      TopicSettings smallSegments = TopicSettings.DEFAULT.withSegments(4096, 60_000);
      load.createTopic("arrivals", smallSegments.withMinRanges(4));
      load.createTopic("berths", smallSegments);
      load.startFeeds(800);
      load.startReshaping("berths");
      Team billing = load.startGroup("billing", 2, 1);
      billing.churning = true;
      load.startGroup("customs", 1, 2).churning = true;
      load.awaitProgress();

      for (int broker : BROKERS) {
        cluster.kill(broker);
        load.awaitProgress();
        cluster.restart(broker);
        load.awaitProgress();
      }
      killAllAndRestart(cluster, load);
      crashWithCallsInFlight(cluster, load, billing);
      leaveAndTryToCommit(load, billing);

      Verdict verdict = load.audit(load.heal()).check();
      System.out.println("Reached " + verdict.reached());
      assertThat(verdict.violations()).isEmpty();
      assertThat(verdict.reached())
          .containsKeys(
              HardCase.REFUSED_PRODUCE,
              HardCase.UNKNOWN_PRODUCE_DROPPED,
              HardCase.UNKNOWN_COMMIT,
              HardCase.BORROWED_CURSOR,
              HardCase.STALE_TERM_REFUSED,
              HardCase.STALE_GENERATION_REFUSED,
              HardCase.LEFT_MEMBER_REFUSED,
              HardCase.NEW_COORDINATOR,
              HardCase.HANDOVER,
              HardCase.REDELIVERY,
              HardCase.COMMITTED_CURSOR_SEEN);
    }
  }

  private static void killAllAndRestart(DevCluster cluster, Workload load) {
    Await.each(BROKERS, cluster::kill);
    load.awaitFailedProduce(Outcome.REFUSED, load.now());
    Await.each(BROKERS, cluster::restart);
    load.awaitProgress();
  }

  /** Stopping the brokers before they die makes sure that some calls are never answered. */
  private static void crashWithCallsInFlight(DevCluster cluster, Workload load, Team team) {
    Sleeper sleeper = Sleeper.in(team, load.newClient().groupCalls());
    Await.each(BROKERS, cluster::pause);
    long stopped = load.now();
    sleeper.commit();
    load.awaitFailedProduce(Outcome.UNKNOWN, stopped);
    killAllAndRestart(cluster, load);

    assertThat(sleeper.fetch()).isInstanceOf(Result.Failed.class);
    assertThat(sleeper.commit()).isInstanceOf(Result.Failed.class);
  }

  /** Churn does this too, but a slow machine has little time for churn. */
  private static void leaveAndTryToCommit(Workload load, Team team) {
    Sleeper leaver = Sleeper.in(team, load.newClient().groupCalls());
    Await.answer(leaver.member().leave());
    leaver.commit();
    load.awaitProgress();
  }
}
