package dev.keel.broker.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.DiskId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AbsencesTest {
  private final Board board = new Board(5, 4);
  private final Absences absences = new Absences(10);
  private final DiskId absent = board.disk(0);

  private void pass(int rounds) {
    IntStream.range(0, rounds).forEach(round -> absences.endRound(board.view(false)));
  }

  private List<DiskId> lost() {
    return absences.lost(board.view(false));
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
    absences.endRound(board.view(true));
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
