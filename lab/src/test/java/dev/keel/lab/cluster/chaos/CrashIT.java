package dev.keel.lab.cluster.chaos;

import static dev.keel.lab.cluster.chaos.RecordedLoad.GROUP;
import static dev.keel.lab.cluster.chaos.RecordedLoad.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.CoverageCase;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.Verdict;
import dev.keel.lab.cluster.traffic.ClientRole;
import dev.keel.lab.cluster.traffic.TrafficMix;
import dev.keel.protocol.result.Result;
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
    try (RecordedLoad play = new RecordedLoad(mix())) {
      play.startThreeMembers();
      for (ClientRole role :
          List.of(
              new ClientRole.Billing(1),
              new ClientRole.BillingByToken(1),
              new ClientRole.BillingByToken(1))) {
        play.clients.startClients("members", ClientZone.OPEN, role);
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
      assertThat(play.cluster.startsWithoutProof()).as("after kills").isZero();
      BROKERS.forEach(play.cluster::cutPower);
      killAllAndRestart(play);
      assertThat(play.cluster.startsWithoutProof()).as("after a power cut").isEqualTo(3);

      play.finish();
      Verdict verdict = play.check();
      assertThat(verdict.violations()).isEmpty();
      assertThat(verdict.reached())
          .containsKeys(
              CoverageCase.REFUSED_PRODUCE,
              CoverageCase.UNKNOWN_PRODUCE_DROPPED,
              CoverageCase.UNKNOWN_COMMIT,
              CoverageCase.BORROWED_CURSOR,
              CoverageCase.STALE_TERM_REFUSED,
              CoverageCase.STALE_GENERATION_REFUSED,
              CoverageCase.LEFT_MEMBER_REFUSED,
              CoverageCase.NEW_COORDINATOR,
              CoverageCase.HANDOVER,
              CoverageCase.REDELIVERY,
              CoverageCase.COMMITTED_CURSOR_SEEN);
    }
  }

  private static TrafficMix mix() {
    TopicSettings smallSegments = TopicSettings.DEFAULT.withSegments(4096, 60_000);
    SequencedMap<String, TopicSettings> topics = new LinkedHashMap<>();
    topics.put(TOPICS.getFirst(), smallSegments.withMinRanges(4));
    topics.put(TOPICS.getLast(), smallSegments);
    return new TrafficMix(
        topics,
        RecordedLoad.CONTENTS,
        List.of(GROUP, "customs"),
        Duration.ofMillis(10),
        Duration.ofMillis(150),
        150,
        false);
  }

  private static void killAllAndRestart(RecordedLoad play) {
    BROKERS.forEach(play.cluster::kill);
    awaitFailedProduce(play, Outcome.REFUSED, play.recorder.now());
    BROKERS.parallelStream().forEach(play.cluster::restart);
    play.clients.awaitProgress();
  }

  /** Stopping the brokers before they die makes sure that some calls are never answered. */
  private static void crashWithCallsInFlight(RecordedLoad play) {
    SilentMember silentMember = SilentMember.in(play, GROUP, TOPICS);
    BROKERS.parallelStream().forEach(play.cluster::pause);
    long stopped = play.recorder.now();
    silentMember.commit();
    awaitFailedProduce(play, Outcome.UNKNOWN, stopped);
    killAllAndRestart(play);

    assertThat(silentMember.fetch()).isInstanceOf(Result.Failed.class);
    assertThat(silentMember.commit()).isInstanceOf(Result.Failed.class);
  }

  /** Churn does this too, but a slow machine has little time for churn. */
  private static void leaveAndTryToCommit(RecordedLoad play) {
    SilentMember leaver = SilentMember.in(play, GROUP, TOPICS);
    leaver.member().leave().join();
    leaver.commit();
    play.clients.awaitProgress();
  }

  /** A call that is still under way is in the history too, as closed. */
  private static void awaitFailedProduce(RecordedLoad play, Outcome outcome, long since) {
    TIMEOUT.until(
        "a produce was " + outcome,
        () ->
            play.recorder.history().operations().stream()
                .filter(Operation.Produce.class::isInstance)
                .map(Operation::call)
                .filter(call -> call.invoked() > since)
                .map(CallRecord::failure)
                .filter(Objects::nonNull)
                .anyMatch(
                    failure -> failure.outcome() == outcome && failure.code() != ErrorCode.CLOSED));
  }
}
