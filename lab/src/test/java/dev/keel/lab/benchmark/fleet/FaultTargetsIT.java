package dev.keel.lab.benchmark.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultTargetsIT {
  private static final String KILL = "{'at_s': 0, 'target': 'most_groups'}";

  @Test
  void brokersUnderAFaultArePassedOverAndTiesGoToTheLowest(@TempDir Path directory) {
    try (FaultFixture context = FaultFixture.play(directory, KILL + "," + KILL)) {
      List.of(0, 1).forEach(context::awaitDeath);

      assertThat(context.finishAllApplied()).containsExactly(List.of(1), List.of(0));
    }
  }

  @Test
  void aBrokerIsFreeAgainTheMomentItsFaultEnds(@TempDir Path directory) {
    String faults =
        """
        {'at_s': 0, 'kind': 'pause', 'target': 'most_groups', 'for_s': 0.5},
        {'at_s': 0.5, 'target': 'most_groups'}
        """;
    try (FaultFixture context = FaultFixture.play(directory, faults)) {
      context.awaitDeath(1);

      assertThat(context.finishAllApplied()).containsExactly(List.of(1), List.of(1));
    }
  }

  @Test
  void onlyRecentTrafficCounts(@TempDir Path directory) {
    AtomicBoolean first = new AtomicBoolean(true);
    Supplier<long[]> sent =
        () -> first.getAndSet(false) ? new long[] {900, 0, 0} : new long[] {901, 20, 30};
    String fault = "{'at_s': 0, 'target': 'most_traffic', 'count': 2}";
    try (FaultFixture context =
        FaultFixture.play(directory, fault, ScriptedOperator.steady(), sent)) {
      List.of(1, 2).forEach(context::awaitDeath);

      assertThat(context.finishAllApplied()).containsExactly(List.of(1, 2));
    }
  }

  @Test
  void theSeedFixesARandomTarget(@TempDir Path directory) {
    Set<List<List<Integer>>> choices = new HashSet<>();
    for (int run = 0; run < 3; run++) {
      try (FaultFixture context = FaultFixture.play(directory, "{'at_s': 0}")) {
        ToySystem.await(
            "one dies", () -> !context.firstPids().stream().allMatch(ToySystem::isRunning));
        choices.add(context.finishAllApplied());
      }
    }
    assertThat(choices).hasSize(1);
  }

  @Test
  void noBrokerIsHitOnAGuess(@TempDir Path directory) {
    var operator = new ScriptedOperator(List.of(new int[] {-1, -1}), List.of(true));
    String faults = KILL + ", {'at_s': 0, 'kind': 'pause', 'target': 'metadata'}";
    try (FaultFixture context = FaultFixture.play(directory, faults, operator, () -> new long[3])) {
      ToySystem.await("the second strikes", () -> context.isStopped(3));

      assertThat(context.runner().finish().getFirst().applied()).isFalse();
      assertThat(context.firstPids()).allMatch(ToySystem::isRunning);
    }
  }

  @Test
  void movedGroupsAndRepairAreReported(@TempDir Path directory) {
    var operator =
        new ScriptedOperator(
            List.of(new int[] {1, 1, 1, 2, 0, -1}, new int[] {0, 2, -1, 2, 0, 0}),
            List.of(true, false, true));
    try (FaultFixture context = FaultFixture.play(directory, KILL, operator, () -> new long[3])) {
      ToySystem.await("it is repaired", () -> operator.replicationChecks() == 3);

      FaultRunner.Applied kill = context.runner().finish().getFirst();

      assertThat(kill.groupsMoved()).isEqualTo(2);
      assertThat(kill.repairSeconds()).isPresent();
    }
  }

  @Test
  void aSystemThatNeverNoticesItsLossHasNotRepairedIt(@TempDir Path directory) {
    var operator = ScriptedOperator.steady();
    try (FaultFixture context = FaultFixture.play(directory, KILL, operator, () -> new long[3])) {
      ToySystem.await("it is asked often", () -> operator.replicationChecks() >= 3);

      assertThat(context.runner().finish().getFirst().repairSeconds()).isEmpty();
    }
  }
}
