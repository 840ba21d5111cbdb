package dev.keel.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TermTest {
  private static final long ELECTIONS = 1_000_000;

  @Test
  void aJumpIsToldApartFromOrdinaryElections() {
    Term known = new Term(7);
    Term lost = new Term(known.value() + ELECTIONS);

    assertThat(lost.hasJumpedSince(known)).isFalse();
    assertThat(known.afterJump().hasJumpedSince(lost)).isTrue();
  }

  @Test
  void aRecoveryPassesTheElectionsAndJumpsThatNobodySaw() {
    for (int recoveries = 0; recoveries < 1_000; recoveries++) {
      Term known = Term.afterRecoveries(recoveries);
      Term lost = known;
      for (int jumps = 0; jumps < 128; jumps++) {
        lost = new Term(lost.afterJump().value() + ELECTIONS);
      }

      assertThat(known.afterRecovery().hasJumpedSince(lost)).isTrue();
      assertThat(lost.afterRecovery()).isEqualTo(Term.afterRecoveries(recoveries + 1));
    }
  }
}
