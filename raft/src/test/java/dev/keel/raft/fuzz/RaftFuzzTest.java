package dev.keel.raft.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RaftFuzzTest {
  private static final int SEEDS = 2_000;

  @Test
  void everySeedIsSafeAndRecoversAndEveryRareCaseIsReached() {
    Summary summary = new Summary();

    LongStream.range(0, SEEDS)
        .parallel()
        .forEach(seed -> summary.add(new Trial(seed, false).run()));

    assertThat(summary.breaches()).isEmpty();
    assertThat(summary.reached()).contains(RareCase.values());
  }
}
