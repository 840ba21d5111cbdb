package dev.keel.lab.benchmark.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultKindsIT {
  private static FaultFixture strike(Path directory, String kind, double forS) {
    return FaultFixture.play(
        directory,
        "{'at_s': 0, 'kind': '%s', 'target': 'most_groups', 'for_s': %s}".formatted(kind, forS));
  }

  @Test
  void aKilledBrokerReturnsToItsDisk(@TempDir Path directory) {
    try (FaultFixture context = strike(directory, "kill", 0.3)) {
      context.awaitReturn(1);

      assertThat(context.finishAllApplied()).containsExactly(List.of(1));
      assertThat(directory.resolve("server-1/data")).exists();
      assertThat(directory.resolve("server-1.log")).content().doesNotContain("Asked to stop.");
    }
  }

  @Test
  void aWipedBrokerReturnsToAnEmptyDiskThatIsPrepared(@TempDir Path directory) {
    try (FaultFixture context = strike(directory, "wipe", 0.3)) {
      context.awaitReturn(1);

      assertThat(context.finishAllApplied()).containsExactly(List.of(1));
      assertThat(directory.resolve("server-1").toFile().list()).containsExactly("prepared");
    }
  }

  @Test
  void aRestartedBrokerIsAskedToStop(@TempDir Path directory) {
    try (FaultFixture context = strike(directory, "restart", 600)) {
      context.awaitDeath(1);

      assertThat(context.finishAllApplied()).containsExactly(List.of(1));
      context.awaitReturn(1);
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
    try (FaultFixture context = FaultFixture.play(directory, faults)) {
      context.awaitReturn(1);

      assertThat(context.finishAllApplied()).containsExactly(List.of(1), List.of(1));
    }
  }

  @Test
  void aPausedBrokerWakesAsTheSameProcess(@TempDir Path directory) {
    try (FaultFixture context = strike(directory, "pause", 600)) {
      ToySystem.await("it stops", () -> context.isStopped(1));

      assertThat(context.finishAllApplied()).containsExactly(List.of(1));
      assertThat(ToySystem.pid(context.address(1))).isEqualTo(context.firstPids().get(1));
    }
  }

  @Test
  void aStutteringBrokerStopsAgainAndAgain(@TempDir Path directory) {
    try (FaultFixture context = strike(directory, "stutter", 600)) {
      for (int round = 0; round < 3; round++) {
        ToySystem.await("it stops", () -> context.isStopped(1));
        assertThat(ToySystem.pid(context.address(1))).isEqualTo(context.firstPids().get(1));
      }

      assertThat(context.finishAllApplied()).containsExactly(List.of(1));
      assertThat(context.isStopped(1)).isFalse();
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
    try (FaultFixture context = FaultFixture.play(directory, faults)) {
      ToySystem.await("the third strikes", () -> context.isStopped(3));

      assertThat(context.runner().finish())
          .extracting(FaultRunner.Applied::applied, FaultRunner.Applied::note)
          .containsExactly(
              tuple(true, ""),
              tuple(false, "A target was not running."),
              tuple(true, ""),
              tuple(false, "The run ended before its time."));
    }
  }
}
