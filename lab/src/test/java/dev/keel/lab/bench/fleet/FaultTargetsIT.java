package dev.keel.lab.bench.fleet;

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
    try (Stage stage = Stage.play(directory, KILL + "," + KILL)) {
      List.of(0, 1).forEach(stage::awaitDeath);

      assertThat(stage.finishAllApplied()).containsExactly(List.of(1), List.of(0));
    }
  }

  @Test
  void aBrokerIsFreeAgainTheMomentItsFaultEnds(@TempDir Path directory) {
    String faults =
        """
        {'at_s': 0, 'kind': 'pause', 'target': 'most_groups', 'for_s': 0.5},
        {'at_s': 0.5, 'target': 'most_groups'}
        """;
    try (Stage stage = Stage.play(directory, faults)) {
      stage.awaitDeath(1);

      assertThat(stage.finishAllApplied()).containsExactly(List.of(1), List.of(1));
    }
  }

  @Test
  void onlyRecentTrafficCounts(@TempDir Path directory) {
    AtomicBoolean first = new AtomicBoolean(true);
    Supplier<long[]> sent =
        () -> first.getAndSet(false) ? new long[] {900, 0, 0} : new long[] {901, 20, 30};
    String fault = "{'at_s': 0, 'target': 'most_traffic', 'count': 2}";
    try (Stage stage = Stage.play(directory, fault, ScriptedOperator.steady(), sent)) {
      List.of(1, 2).forEach(stage::awaitDeath);

      assertThat(stage.finishAllApplied()).containsExactly(List.of(1, 2));
    }
  }

  @Test
  void theSeedFixesARandomTarget(@TempDir Path directory) {
    Set<List<List<Integer>>> choices = new HashSet<>();
    for (int run = 0; run < 3; run++) {
      try (Stage stage = Stage.play(directory, "{'at_s': 0}")) {
        Toy.await("one dies", () -> !stage.firstPids().stream().allMatch(Toy::isRunning));
        choices.add(stage.finishAllApplied());
      }
    }
    assertThat(choices).hasSize(1);
  }

  @Test
  void noBrokerIsHitOnAGuess(@TempDir Path directory) {
    var operator = new ScriptedOperator(List.of(new int[] {-1, -1}), List.of(true));
    String faults = KILL + ", {'at_s': 0, 'kind': 'pause', 'target': 'metadata'}";
    try (Stage stage = Stage.play(directory, faults, operator, () -> new long[3])) {
      Toy.await("the second strikes", () -> stage.isStopped(3));

      assertThat(stage.runner().finish().getFirst().applied()).isFalse();
      assertThat(stage.firstPids()).allMatch(Toy::isRunning);
    }
  }

  @Test
  void movedGroupsAndRepairAreReported(@TempDir Path directory) {
    var operator =
        new ScriptedOperator(
            List.of(new int[] {1, 1, 1, 2, 0, -1}, new int[] {0, 2, -1, 2, 0, 0}),
            List.of(true, false, true));
    try (Stage stage = Stage.play(directory, KILL, operator, () -> new long[3])) {
      Toy.await("it is repaired", () -> operator.replicationChecks() == 3);

      FaultRunner.Applied kill = stage.runner().finish().getFirst();

      assertThat(kill.groupsMoved()).isEqualTo(2);
      assertThat(kill.repairSeconds()).isPresent();
    }
  }

  @Test
  void aSystemThatNeverNoticesItsLossHasNotRepairedIt(@TempDir Path directory) {
    var operator = ScriptedOperator.steady();
    try (Stage stage = Stage.play(directory, KILL, operator, () -> new long[3])) {
      Toy.await("it is asked often", () -> operator.replicationChecks() >= 3);

      assertThat(stage.runner().finish().getFirst().repairSeconds()).isEmpty();
    }
  }
}
