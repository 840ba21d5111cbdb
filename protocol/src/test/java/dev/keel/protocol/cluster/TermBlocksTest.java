package dev.keel.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TermBlocksTest {
  private static final int LONGEST_GAP = 16_383;
  private static final int ELECTIONS = 1_000_000;

  @Test
  void eachRecoveryPassesAllThatTheLostReplicasCanHaveSkipped() {
    for (int recoveries = 0; recoveries < 120; recoveries++) {
      long lost = TermBlocks.after(recoveries).value();
      while (TermBlocks.hasRoomToSkip(new Term(lost), LONGEST_GAP)) {
        lost += LONGEST_GAP;
      }
      Term next = TermBlocks.after(recoveries + 1);

      assertThat(next.value()).isGreaterThan(lost + ELECTIONS).isLessThan(Integer.MAX_VALUE);
      // So the count of recoveries gives the block, whatever the survivor knew.
      assertThat(TermBlocks.nextAfter(new Term(lost + ELECTIONS))).isEqualTo(next);
    }
  }
}
