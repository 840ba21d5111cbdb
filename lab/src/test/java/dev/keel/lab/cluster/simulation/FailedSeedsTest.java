package dev.keel.lab.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seeds that once found a bug. Any change of timing or workload gives a seed another run, so a pass
 * here shows only that today's run keeps the promises, not that the bug is still mended. For that,
 * journal/bugs.md names each bug's own test, or says that it has none.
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
          1161, a link stayed patient long after a peer that was paused or cut off had come back
          2109, as 1161
          6189, a lost broker that was still on the roster kept another from starting
          6391, as 1161
          6806, an overloaded store refused batches and one producer kept losing the race for room
          10636, a coordinator that was cut off while it revoked kept its callers waiting
          11084, a client was told that a broker was up while its own connection was half open
          16179, as 1161
          16293, as 6189
          33315, a leader waited out a dead writer afresh, though Raft had given it up
          39594, a batch waited out the gate's limit behind other questions, and then its own
          44240, a checkpoint that was cut short passed for an empty one, and crashed every start
          53552, a slow broker took over 5 s to find that it was in a minority
          56577, a look-up at a dead replica held calls whose leader had been dialled again
          516608, a stalling broker waited for a count that could not decide whether it was in a minority
          517103, as 6806
          1003280, as 1161
          1003376, as 1161
          1004161, as 1161
          1005618, as 1161
          1006290, as 1161
          1006544, the check counted against a side a newcomer that it had never heard of
          1008515, a wiped broker crashed when it had no room for the map
          1008627, copies and younger records took all the room in an overloaded store
          1009236, as 1008515
          1012039, a wiped broker crashed when it had no room for its identity
          1014049, as 1161
          8000455, as 1161
          40086244, as 6806
          """)
  void passesNow(long seed, String bug) {
    assertThat(new Simulation(seed, line -> {}).run().breaches()).as(bug).isEmpty();
  }
}
