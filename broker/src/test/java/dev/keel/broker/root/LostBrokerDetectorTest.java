package dev.keel.broker.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.liveness.LostBrokerDetector;
import dev.keel.protocol.cluster.DiskId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostBrokerDetectorTest {
  private final PlannerFixture fixture = new PlannerFixture(5, 4);
  private final LostBrokerDetector lostBrokers = new LostBrokerDetector(10);
  private final DiskId absent = fixture.disk(0);

  private void pass(int rounds) {
    IntStream.range(0, rounds).forEach(round -> lostBrokers.endRound(fixture.view(false)));
  }

  private List<DiskId> lost() {
    return lostBrokers.lost(fixture.view(false));
  }

  @Test
  void onlyAnUnbrokenAbsenceCounts() {
    fixture.down.add(absent);
    pass(10);
    fixture.down.clear();
    pass(1);
    fixture.down.add(absent);
    pass(10);
    assertThat(lost()).isEmpty();

    pass(1);
    assertThat(lost()).containsExactly(absent);
  }

  @Test
  void aSpellInTheMinorityStartsTheCountAgain() {
    fixture.down.add(absent);
    pass(10);
    lostBrokers.endRound(fixture.view(true));
    pass(10);

    assertThat(lost()).isEmpty();
  }

  @Test
  void aNewLeaderKeepsABrokerForLostUntilItIsUp() {
    fixture.map = fixture.map.withLost(List.of(absent));
    fixture.down.add(absent);
    assertThat(lost()).containsExactly(absent);

    fixture.down.clear();
    assertThat(lost()).isEmpty();
  }
}
