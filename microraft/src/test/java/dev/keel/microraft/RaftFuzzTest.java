package dev.keel.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.microraft.fuzz.Fuzzer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The same seeds and the same fuzzer, on MicroRaft with and without the patches. */
class RaftFuzzTest {
  private static final long SEEDS = Long.getLong("raft.seeds", 3_000);

  @Test
  void thePatchedLibraryKeepsEveryPromise() {
    assertThat(findings("patched", new Fuzzer())).isEmpty();
  }

  @Test
  void itKeepsThemThroughJointConfigurationsAndALostZone() {
    assertThat(findings("patched, with moves", Fuzzer::withMoves)).isEmpty();
  }

  @Test
  void theReleasedJarDoesNot() throws IOException, ReflectiveOperationException {
    try (var released = new ReleasedLibrary()) {
      assertThat(findings("released", released.fuzzer()))
          .extracting(Finding::breach)
          .contains(
              Breach.TWO_LEADERS_IN_A_TERM,
              Breach.ACKNOWLEDGED_WRITE_LOST,
              Breach.NO_PROGRESS_AFTER_HEALING);
    }
  }

  private static List<Finding> findings(String library, LongFunction<Optional<Finding>> fuzzer) {
    List<Finding> findings =
        LongStream.range(0, SEEDS).parallel().mapToObj(fuzzer).flatMap(Optional::stream).toList();
    Map<Breach, Long> counts =
        findings.stream()
            .collect(Collectors.groupingBy(Finding::breach, TreeMap::new, Collectors.counting()));
    System.out.printf("%s: %d of %d seeds fail %s%n", library, findings.size(), SEEDS, counts);
    return findings;
  }
}
