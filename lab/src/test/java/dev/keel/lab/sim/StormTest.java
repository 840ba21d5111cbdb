package dev.keel.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StormTest {
  /** More can be run with {@code -Dkeel.storm.first=N -Dkeel.storm.seeds=N}. */
  private static final long FIRST = Long.getLong("keel.storm.first", 0);

  private static final long SEEDS = Long.getLong("keel.storm.seeds", 100);

  @Test
  void promisesHoldThroughRandomFaults() {
    List<AssertionError> breaches =
        LongStream.range(FIRST, FIRST + SEEDS)
            .parallel()
            .mapToObj(StormTest::breachOf)
            .flatMap(Optional::stream)
            .toList();

    if (!breaches.isEmpty()) {
      String all = breaches.stream().map(Throwable::getMessage).collect(Collectors.joining("\n"));
      throw new AssertionError(breaches.size() + " seeds failed:\n" + all, breaches.getFirst());
    }
  }

  @Test
  void aSeedAlwaysGivesTheSameTrace() {
    assertThat(new Storm(7).run()).isEqualTo(new Storm(7).run()).isNotEqualTo(new Storm(10).run());
  }

  private static Optional<AssertionError> breachOf(long seed) {
    try {
      new Storm(seed).run();
      return Optional.empty();
    } catch (RuntimeException | AssertionError e) {
      String gist = String.valueOf(e.getMessage()).strip().lines().findFirst().orElse("");
      return Optional.of(new AssertionError("Seed " + seed + ": " + gist, e));
    }
  }
}
