package dev.keel.raft.fuzz;

import static dev.keel.protocol.Invariant.check;

import dev.keel.raft.core.RaftNode;
import dev.keel.raft.core.RaftNode.Role;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: a long spell of faults under load, then healing, after which the group must work. */
final class Trial {
  private static final int STEPS = 600;
  private static final int STEP_MILLIS = 400;
  private static final int SETTLING_MILLIS = 7_000;
  private static final int STEPS_TO_RECOVER = 150;

  record Outcome(long seed, Set<RareCase> reached, @Nullable String breach) {}

  private final long seed;
  private final Group group;
  private final Faults faults;
  private final Random random;

  Trial(long seed, boolean isTraced) {
    this.seed = seed;
    this.group = new Group(seed, isTraced);
    this.faults = new Faults(group);
    this.random = group.random;
  }

  Outcome run() {
    try {
      suffer();
      recover();
      return new Outcome(seed, group.referee.reached(), null);
    } catch (RuntimeException breach) {
      group.trace(() -> group.mix + " " + Arrays.toString(breach.getStackTrace()));
      group.members().forEach(member -> group.trace(() -> member));
      return new Outcome(seed, group.referee.reached(), breach.toString());
    }
  }

  private void suffer() {
    group.observer = faults::ambush;
    int calm = 2 + random.nextInt(8);
    for (int step = 0; step < STEPS; step++) {
      if (random.nextInt(calm) == 0) {
        faults.strike();
      }
      Member member = group.pick(group.members());
      switch (random.nextInt(8)) {
        case 0 -> member.life().ifPresent(life -> life.run(life::compact));
        case 1, 2 -> member.copyDisk();
        default -> {}
      }
      group.leaders().forEach(leader -> leader.run(() -> meddle(leader)));
      group.agenda.run(random.nextInt(STEP_MILLIS));
    }
    group.observer = message -> {};
    group.agenda.run(Faults.AMBUSH_MILLIS);
  }

  private void meddle(Life leader) {
    RaftNode node = leader.node;
    int choice = random.nextInt(20);
    if (choice < 3 && group.mix.moves()) {
      group.mover.takeStep(node);
    } else if (choice == 3 && node.role() == Role.LEADER) {
      node.transferTo(group.pick(node.otherVoters()));
    } else if (choice < 10) {
      leader.read();
    } else {
      leader.write();
    }
  }

  private void recover() {
    group.links.heal();
    group.links.setTrouble(0);
    group.members().forEach(Member::start);
    recoverWithoutAZone();
    if (hasLostARemoval() || group.mover.needsRemovedVoters()) {
      return;
    }
    demandProgress("with every disk that is left");
    demand(
        "every member catches up and is admitted",
        () -> group.leaders().stream().anyMatch(this::hasAllAdmitted),
        leader -> {});
    recoverWithoutAZone();
  }

  /**
   * Once all are admitted, two zones must do, whatever step a move has reached, and even if their
   * processes are killed too.
   */
  private void recoverWithoutAZone() {
    List<Member> inUse = group.members().stream().filter(this::isInAnyConfiguration).toList();
    if (faults.disks.hasOldDisk()
        || faults.disks.hasLostDisk()
        || !inUse.stream().allMatch(this::staysAdmitted)) {
      return;
    }
    group.referee.reachIf(
        group.running().stream().anyMatch(life -> life.node.configuration().isJoint()),
        RareCase.ZONE_LOST_DURING_A_MOVE);
    group.referee.reachIf(group.mix.restores(), RareCase.ZONE_LOST_AFTER_ADMISSIONS);
    int zone = random.nextInt(Member.ZONES);
    group.members().stream()
        .filter(member -> Member.zoneOf(member.id) == zone || random.nextBoolean())
        .forEach(Member::crash);
    group.members().stream()
        .filter(member -> Member.zoneOf(member.id) != zone)
        .forEach(Member::start);
    demandProgress("without a zone");
    group.members().forEach(Member::start);
  }

  /**
   * An accepted loss may include a voter's removal. That voter has deleted its log, so with the
   * lost disk a majority may be gone, and the group needs a recovery.
   */
  private boolean hasLostARemoval() {
    group.agenda.run(SETTLING_MILLIS);
    return faults.disks.hasOldDisk()
        && faults.disks.hasLostDisk()
        && group.leaders().isEmpty()
        && group.running().stream()
            .flatMap(life -> life.node.configuration().voters().stream())
            .anyMatch(group.mover::isRemoved);
  }

  /** An uncommitted entry may name a later tenure, from before a restore. That ends this one. */
  private boolean staysAdmitted(Member member) {
    return member.isAdmitted()
        && !member.life().orElseThrow().node.latestTenure().isAfter(member.tenure())
        && group.running().stream()
            .noneMatch(
                life -> life.node.configuration().tenureOf(member.id).isAfter(member.tenure()));
  }

  private boolean isInAnyConfiguration(Member member) {
    return group.running().stream()
        .anyMatch(life -> life.node.configuration().all().anyMatch(member.id::equals));
  }

  private boolean hasAllAdmitted(Life leader) {
    return leader
        .node
        .configuration()
        .all()
        .map(group::member)
        .filter(member -> !member.isGone())
        .allMatch(
            member ->
                member.isAdmitted()
                    && member.life().orElseThrow().state.value() == leader.state.value());
  }

  private void demandProgress(String circumstance) {
    group.agenda.run(SETTLING_MILLIS);
    Referee.Place committed = group.referee.committed();
    demand(
        "a write commits " + circumstance,
        () -> committed.isBefore(group.referee.committed()),
        Life::write);
    long reads = group.answeredReads;
    demand("a read is answered " + circumstance, () -> group.answeredReads > reads, Life::read);
  }

  private void demand(String promise, BooleanSupplier isKept, Consumer<Life> request) {
    for (int step = 0; step < STEPS_TO_RECOVER && !isKept.getAsBoolean(); step++) {
      group.leaders().forEach(leader -> leader.run(() -> request.accept(leader)));
      group.agenda.run(STEP_MILLIS);
    }
    check(isKept.getAsBoolean(), promise);
  }
}
