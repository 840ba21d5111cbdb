package dev.keel.broker.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.liveness.LostBrokerDetector;
import dev.keel.protocol.cluster.DiskId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostBrokerDetectorTest {
  private final PlannerFixture board = new PlannerFixture(5, 4);
  private final LostBrokerDetector lostBrokers = new LostBrokerDetector(10);
  private final DiskId absent = board.disk(0);

  private void pass(int rounds) {
    IntStream.range(0, rounds).forEach(round -> lostBrokers.endRound(board.view(false)));
  }

  private List<DiskId> lost() {
    return lostBrokers.lost(board.view(false));
  }

  @Test
  void onlyAnUnbrokenAbsenceCounts() {
    board.down.add(absent);
    pass(10);
    board.down.clear();
    pass(1);
    board.down.add(absent);
    pass(10);
    assertThat(lost()).isEmpty();

    pass(1);
    assertThat(lost()).containsExactly(absent);
  }

  @Test
  void aSpellInTheMinorityStartsTheCountAgain() {
    board.down.add(absent);
    pass(10);
    lostBrokers.endRound(board.view(true));
    pass(10);

    assertThat(lost()).isEmpty();
  }

  @Test
  void aNewLeaderKeepsABrokerForLostUntilItIsUp() {
    board.map = board.map.withLost(List.of(absent));
    board.down.add(absent);
    assertThat(lost()).containsExactly(absent);

    board.down.clear();
    assertThat(lost()).isEmpty();
  }
}
