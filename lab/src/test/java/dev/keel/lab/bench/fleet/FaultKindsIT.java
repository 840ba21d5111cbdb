package dev.keel.lab.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultKindsIT {
  private static Stage strike(Path directory, String kind, double forS) {
    return Stage.play(
        directory,
        "{'at_s': 0, 'kind': '%s', 'target': 'most_groups', 'for_s': %s}".formatted(kind, forS));
  }

  @Test
  void aKilledBrokerReturnsToItsDisk(@TempDir Path directory) {
    try (Stage stage = strike(directory, "kill", 0.3)) {
      stage.awaitReturn(1);

      assertThat(stage.finishAllApplied()).containsExactly(List.of(1));
      assertThat(directory.resolve("server-1/data")).exists();
      assertThat(directory.resolve("server-1.log")).content().doesNotContain("Asked to stop.");
    }
  }

  @Test
  void aWipedBrokerReturnsToAnEmptyDiskThatIsPrepared(@TempDir Path directory) {
    try (Stage stage = strike(directory, "wipe", 0.3)) {
      stage.awaitReturn(1);

      assertThat(stage.finishAllApplied()).containsExactly(List.of(1));
      assertThat(directory.resolve("server-1").toFile().list()).containsExactly("prepared");
    }
  }

  @Test
  void aRestartedBrokerIsAskedToStop(@TempDir Path directory) {
    try (Stage stage = strike(directory, "restart", 600)) {
      stage.awaitDeath(1);

      assertThat(stage.finishAllApplied()).containsExactly(List.of(1));
      stage.awaitReturn(1);
      assertThat(directory.resolve("server-1.log")).content().contains("Asked to stop.");
    }
  }

  @Test
  void aRestartKillsABrokerThatWillNotStop(@TempDir Path directory) {
    String faults =
        """
        {'at_s': 0, 'kind': 'pause', 'target': 'most_groups'},
        {'at_s': 0.5, 'kind': 'restart', 'target': 'previous', 'for_s': 0.3}
        """;
    try (Stage stage = Stage.play(directory, faults)) {
      stage.awaitReturn(1);

      assertThat(stage.finishAllApplied()).containsExactly(List.of(1), List.of(1));
    }
  }

  @Test
  void aPausedBrokerWakesAsTheSameProcess(@TempDir Path directory) {
    try (Stage stage = strike(directory, "pause", 600)) {
      Toy.await("it stops", () -> stage.isStopped(1));

      assertThat(stage.finishAllApplied()).containsExactly(List.of(1));
      assertThat(Toy.pid(stage.address(1))).isEqualTo(stage.firstPids().get(1));
    }
  }

  @Test
  void aStutteringBrokerStopsAgainAndAgain(@TempDir Path directory) {
    try (Stage stage = strike(directory, "stutter", 600)) {
      for (int round = 0; round < 3; round++) {
        Toy.await("it stops", () -> stage.isStopped(1));
        assertThat(Toy.pid(stage.address(1))).isEqualTo(stage.firstPids().get(1));
      }

      assertThat(stage.finishAllApplied()).containsExactly(List.of(1));
      assertThat(stage.isStopped(1)).isFalse();
    }
  }

  @Test
  void aFaultThatFindsItsTargetDeadOrNeverComesIsNotApplied(@TempDir Path directory) {
    String faults =
        """
        {'at_s': 0, 'target': 'most_groups'},
        {'at_s': 1, 'kind': 'pause', 'target': 'previous'},
        {'at_s': 1.1, 'kind': 'pause', 'target': 'metadata'},
        {'at_s': 600}
        """;
    try (Stage stage = Stage.play(directory, faults)) {
      Toy.await("the third strikes", () -> stage.isStopped(3));

      assertThat(stage.runner().finish())
          .extracting(FaultRunner.Applied::applied, FaultRunner.Applied::note)
          .containsExactly(
              tuple(true, ""),
              tuple(false, "A target was not running."),
              tuple(true, ""),
              tuple(false, "The run ended before its time."));
    }
  }
}
