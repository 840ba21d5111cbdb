package dev.keel.lab.chaos;

import static dev.keel.lab.chaos.Rehearsal.GROUP;
import static dev.keel.lab.chaos.Rehearsal.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.history.Call;
import dev.keel.lab.history.HardCase;
import dev.keel.lab.history.Operation;
import dev.keel.lab.history.Verdict;
import dev.keel.lab.traffic.Mix;
import dev.keel.lab.traffic.Role;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicSettings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;

/**
 * Brokers are killed under load, while members come and go and ranges split and merge. Unlike a
 * short run of chaos, it leaves no hard case to luck.
 */
class CrashIT {
  private static final List<Integer> BROKERS = List.of(0, 1, 2);
  private static final List<String> TOPICS = List.of("arrivals", "berths");

  @Test
  void everyPromiseOutlivesEachBrokerAndAllOfThem() {
    try (Rehearsal play = new Rehearsal(mix())) {
      play.startThreeMembers();
      for (Role role :
          List.of(new Role.Billing(1), new Role.BillingByToken(1), new Role.BillingByToken(1))) {
        play.clients.staff("members", Quarter.OPEN, role);
      }
      play.clients.startOperator();
      play.clients.awaitProgress();

      for (int broker : BROKERS) {
        play.cluster.kill(broker);
        play.clients.awaitProgress();
        play.cluster.restart(broker);
        play.clients.awaitProgress();
      }
      killAllAndRestart(play);
      crashWithCallsInFlight(play);
      leaveAndTryToCommit(play);

      play.finish();
      Verdict verdict = play.check();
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

  private static Mix mix() {
    TopicSettings smallSegments = TopicSettings.DEFAULT.withSegments(4096, 60_000);
    SequencedMap<String, TopicSettings> topics = new LinkedHashMap<>();
    topics.put(TOPICS.getFirst(), smallSegments.withMinRanges(4));
    topics.put(TOPICS.getLast(), smallSegments);
    return new Mix(
        topics,
        Rehearsal.CARGO,
        List.of(GROUP, "customs"),
        Duration.ofMillis(10),
        Duration.ofMillis(150),
        150,
        false);
  }

  private static void killAllAndRestart(Rehearsal play) {
    BROKERS.forEach(play.cluster::kill);
    awaitFailedProduce(play, Outcome.REFUSED, play.recorder.now());
    BROKERS.parallelStream().forEach(play.cluster::restart);
    play.clients.awaitProgress();
  }

  /** Stopping the brokers before they die makes sure that some calls are never answered. */
  private static void crashWithCallsInFlight(Rehearsal play) {
    Sleeper sleeper = Sleeper.in(play, GROUP, TOPICS);
    BROKERS.parallelStream().forEach(play.cluster::pause);
    long stopped = play.recorder.now();
    sleeper.commit();
    awaitFailedProduce(play, Outcome.UNKNOWN, stopped);
    killAllAndRestart(play);

    assertThat(sleeper.fetch()).isInstanceOf(Result.Failed.class);
    assertThat(sleeper.commit()).isInstanceOf(Result.Failed.class);
  }

  /** Churn does this too, but a slow machine has little time for churn. */
  private static void leaveAndTryToCommit(Rehearsal play) {
    Sleeper leaver = Sleeper.in(play, GROUP, TOPICS);
    leaver.member().leave().join();
    leaver.commit();
    play.clients.awaitProgress();
  }

  /** A call that is still under way is in the history too, as closed. */
  private static void awaitFailedProduce(Rehearsal play, Outcome outcome, long since) {
    PATIENCE.until(
        "a produce was " + outcome,
        () ->
            play.recorder.history().operations().stream()
                .filter(Operation.Produce.class::isInstance)
                .map(Operation::call)
                .filter(call -> call.invoked() > since)
                .map(Call::failure)
                .filter(Objects::nonNull)
                .anyMatch(
                    failure -> failure.outcome() == outcome && failure.code() != ErrorCode.CLOSED));
  }
}
