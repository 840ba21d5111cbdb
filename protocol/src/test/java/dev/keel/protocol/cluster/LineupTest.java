package dev.keel.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LineupTest {
  private static final DiskId RESIDENT = new DiskId(3);
  private static final DiskId VISITOR = new DiskId(4);

  @Test
  void aTenureThatIsOverStaysOverWhenItsDiskJoinsAgain() {
    Lineup founded = Lineup.founding(List.of(new DiskId(1), new DiskId(2), RESIDENT));
    Lineup joined = founded.with(new Move(1, VISITOR, RESIDENT, false)).moved();
    Lineup left = joined.with(new Move(2, RESIDENT, VISITOR, false)).moved();

    Lineup again = left.with(new Move(3, VISITOR, RESIDENT, false));

    assertThat(again.isOver(founded.tenureOf(RESIDENT).orElseThrow())).isTrue();
    assertThat(again.isOver(joined.tenureOf(VISITOR).orElseThrow())).isTrue();
    assertThat(again.isOver(again.tenureOf(VISITOR).orElseThrow())).isFalse();
  }
}
