package dev.keel.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every seed that has found a bug. Any change of timing gives a seed another run, so each bug also
 * has a story of its own, which journal/bugs.md names.
 */
class FailedSeedsTest {
  @ParameterizedTest(name = "{0}: {1}")
  @CsvSource(
      textBlock =
          """
          72,   a client waited out its patience with a new broker whose address it had learnt
          1968, a link whose peer lost power between its mark and its welcome was never dialled again
          2270, a new leader found out that the last one was gone only when a client asked
          2395, as 72
          2877, a broker that was cut off held a member's batch at its gate for too long
          """)
  void passesNow(long seed, String bug) {
    assertThat(new Simulation(seed, line -> {}).run().breaches()).as(bug).isEmpty();
  }
}
