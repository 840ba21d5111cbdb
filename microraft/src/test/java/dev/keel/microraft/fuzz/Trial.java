package dev.keel.microraft.fuzz;

import dev.keel.microraft.Breach;
import dev.keel.microraft.Finding;
import io.microraft.RaftNode;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One seed: a long spell of faults under load, then healing, after which the group must work. */
final class Trial {
  private static final int STEPS = 600;
  private static final int STEP_MILLIS = 400;
  private static final int SETTLING_MILLIS = 10_000;
  private static final int STEPS_TO_RECOVER = 150;

  private final Group group;
  private final Operator operator;
  private final @Nullable Mover mover;
  private final Random random;

  /** With {@code moves}, a {@link Mover} changes the members, and a zone is lost at the end. */
  Trial(long seed, boolean moves) {
    group = new Group(seed, moves);
    mover = moves ? new Mover(group) : null;
    operator = new Operator(group);
    random = group.random;
  }

  Optional<Finding> run() {
    int calm = 2 + random.nextInt(8);
    for (int step = 0; step < STEPS && !group.referee.hasFound(); step++) {
      if (random.nextInt(calm) == 0) {
        strike();
      }
      group.leaders().forEach(this::meddle);
      pass(random.nextInt(STEP_MILLIS));
    }
    group.links.heal();
    group.links.setTrouble(0);
    if (mover == null) {
      recoverWithoutOne();
    } else {
      recoverWithoutAZone();
    }
    group.members().forEach(Member::start);
    demandProgress();
    return group.referee.finding();
  }

  private void meddle(RaftNode leader) {
    switch (random.nextInt(20)) {
      case 0, 1, 2 -> changeMembers(leader);
      case 3 -> operator.transferLeadership(leader);
      case 4, 5, 6, 7, 8 -> operator.read(leader);
      default -> operator.write(leader);
    }
  }

  private void changeMembers(RaftNode leader) {
    if (mover == null) {
      operator.changeMembership(leader);
    } else {
      mover.takeStep(leader);
    }
  }

  private void strike() {
    Member victim = group.pick(group.members());
    switch (random.nextInt(12)) {
      case 0 -> victim.crash();
      case 1 -> {
        victim.crash();
        victim.start();
      }
      case 2 -> group.leaders().forEach(leader -> group.member(leader.getLocalEndpoint()).crash());
      case 3, 4, 5 -> group.members().forEach(Member::start);
      case 6, 7 -> partition();
      case 8 -> group.links.cut(victim.name(), group.pick(group.members()).name());
      case 9 -> group.links.heal();
      case 10 -> group.links.setTrouble(random.nextInt(25));
      default -> {
        victim.stall(random.nextInt(6_000));
        victim.node().ifPresent(operator::snapshot);
      }
    }
  }

  private void partition() {
    group.links.heal();
    var sides =
        group.members().stream()
            .map(Member::name)
            .collect(Collectors.partitioningBy(name -> random.nextBoolean()));
    for (Name one : sides.getOrDefault(true, List.of())) {
      for (Name other : sides.getOrDefault(false, List.of())) {
        group.links.cut(one, other);
        group.links.cut(other, one);
      }
    }
  }

  /** A bare majority must do, and it has nobody to break a deadlock between two of its members. */
  private void recoverWithoutOne() {
    List<RaftNode> leaders = group.leaders();
    Member absent =
        leaders.isEmpty()
            ? group.pick(group.members())
            : group.member(group.pick(leaders).getLocalEndpoint());
    group.members().forEach(Member::start);
    absent.crash();
    pass(SETTLING_MILLIS);
    if (!new Survivors(group).mustWait()) {
      demandProgress();
    }
  }

  /** Whatever step a move has reached, the other two zones must do. Nothing excuses them. */
  private void recoverWithoutAZone() {
    int lost = group.pick(group.members()).name().zone();
    group.members().forEach(Member::start);
    group.members().stream().filter(member -> member.name().zone() == lost).forEach(Member::crash);
    demandProgress();
  }

  private void demandProgress() {
    pass(SETTLING_MILLIS);
    Operator.Progress before = operator.progress();
    for (int step = 0; step < STEPS_TO_RECOVER && !operator.progress().isAfter(before); step++) {
      group.leaders().forEach(operator::write);
      group.leaders().forEach(operator::read);
      pass(STEP_MILLIS);
    }
    if (!operator.progress().isAfter(before)) {
      group.referee.found(Breach.NO_PROGRESS_AFTER_HEALING, group.leaders().size() + " leaders");
    }
  }

  private void pass(long millis) {
    group.agenda.run(millis, group.referee::hasFound);
  }
}
