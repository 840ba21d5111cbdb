package dev.keel.raft.fuzz;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import org.jspecify.annotations.Nullable;

/**
 * Takes proofs away, sends disks back and loses them. Any number of proofs may be lost, but only
 * one disk is bad at a time, unless the trial accepts a loss.
 */
final class DiskFaults {
  private final Group group;

  /** It is bad until its log is deleted, or it is admitted in a tenure that began since. */
  private @Nullable Member wentBack;

  private Tenure wentBackTo = Tenure.FIRST;

  /** It is bad until it is removed. */
  private @Nullable Member lost;

  DiskFaults(Group group) {
    this.group = group;
  }

  void strike(Member victim) {
    switch (group.random.nextInt(12)) {
      case 0 -> victim.cutPower();
      case 1 -> {
        if (group.random.nextInt(4) == 0) {
          group.members().forEach(Member::cutPower);
        }
      }
      case 2, 3 -> victim.changeMachine();
      case 4 -> lose(victim);
      default -> sendBack(hasOldLog() ? requireNonNull(wentBack) : victim);
    }
    victim.start();
  }

  void sendBack(Member victim) {
    if ((hasOldLog() && !victim.equals(wentBack)) || !mayGoBackBesideALostDisk(victim)) {
      return;
    }
    group.referee.reachIf(
        wentBack != null && !victim.equals(wentBack), RareCase.RESTORE_OF_A_SECOND_DISK);
    group.trace(() -> "send back " + victim);
    wentBack = victim;
    if (victim.hasOldMachine() && group.random.nextBoolean()) {
      victim.returnToOldMachine();
    } else {
      victim.restore();
    }
    wentBackTo = victim.tenure();
    victim.start();
    if (group.mix.acceptsLoss() && group.random.nextInt(4) == 0) {
      group.leaders().forEach(leader -> lose(leader.member));
    }
  }

  boolean hasOldDisk() {
    return wentBack != null && !group.mover.isRemoved(wentBack.id) && !isAdmittedAgain(wentBack);
  }

  boolean hasLostDisk() {
    return lost != null && !group.mover.isRemoved(lost.id);
  }

  /**
   * A removed replica still votes, in the configurations that name it, until it deletes its log.
   */
  private boolean hasOldLog() {
    return hasOldDisk() || (wentBack != null && !wentBack.isGone() && !isAdmittedAgain(wentBack));
  }

  private boolean isAdmittedAgain(Member member) {
    return member.isAdmitted() && member.tenure().isAfter(wentBackTo);
  }

  /**
   * A voter that forgets a jump during a move lets one that missed the move jump to the same term.
   * That is a known limit, which the model in {@code checks/model} shows.
   */
  private boolean mayGoBackBesideALostDisk(Member victim) {
    boolean mayForgetAJump =
        group.mix.moves() && new Term(victim.durable().state().term()).hasJumpedSince(Term.NONE);
    return !hasLostDisk() || (group.mix.acceptsLoss() && !mayForgetAJump);
  }

  private void lose(Member victim) {
    if (!group.mix.emptyDisks() || hasLostDisk() || (hasOldLog() && !group.mix.acceptsLoss())) {
      return;
    }
    group.trace(() -> "lose " + victim);
    lost = victim;
    victim.destroy();
    victim.giveUp();
  }
}
