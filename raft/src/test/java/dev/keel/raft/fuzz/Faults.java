package dev.keel.raft.fuzz;

import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftRpc.AppendAccepted;
import dev.keel.raft.core.RaftRpc.AppendEntries;
import dev.keel.raft.core.RaftRpc.RequestVote;
import dev.keel.raft.core.RaftRpc.Vote;
import java.util.List;
import java.util.Random;

/** Strikes at random, and also at the moments when a replica has just promised something. */
final class Faults {
  static final int AMBUSH_MILLIS = 100;

  final DiskFaults disks;
  private final Group group;
  private final Random random;
  private final int ambushOdds;

  Faults(Group group) {
    this.group = group;
    this.random = group.random;
    this.disks = new DiskFaults(group);
    this.ambushOdds = group.pick(List.of(4, 20, 1_000));
  }

  void strike() {
    Member victim = group.pick(group.members());
    switch (random.nextInt(group.mix.restores() ? 22 : 16)) {
      case 0 -> victim.crash();
      case 1 -> restart(victim);
      case 2 -> group.leaders().forEach(leader -> leader.member.crash());
      case 3, 4, 5 -> group.members().forEach(Member::start);
      case 6, 7 -> partition();
      case 8 -> group.links.cut(victim, group.pick(group.members()));
      case 9, 10 -> group.links.heal();
      case 11 -> group.links.setTrouble(random.nextInt(25));
      case 12 -> victim.life().ifPresent(life -> life.pause(random.nextInt(6_000)));
      case 13 -> victim.life().ifPresent(life -> life.stallDisk(random.nextInt(6_000)));
      case 14 -> group.running().forEach(life -> life.run(() -> life.node.suspect(victim.id)));
      case 15 -> group.running().forEach(life -> life.run(() -> life.node.reachable(victim.id)));
      default -> disks.strike(victim);
    }
  }

  /** The sender of a vote or an acknowledgment may forget it at once, and find other company. */
  void ambush(RaftMessage message) {
    int odds =
        switch (message.rpc()) {
          case Vote vote when vote.granted() -> ambushOdds;
          case RequestVote unused -> 4 * ambushOdds;
          case AppendEntries request when !request.entries().isEmpty() -> 20 * ambushOdds;
          case AppendAccepted unused -> 50 * ambushOdds;
          default -> 0;
        };
    if (odds > 0 && random.nextInt(odds) == 0) {
      group.agenda.after(random.nextInt(AMBUSH_MILLIS), () -> forget(group.member(message.from())));
    }
  }

  private void forget(Member victim) {
    if (group.mix.restores() && random.nextBoolean()) {
      disks.sendBack(victim);
    } else {
      restart(victim);
    }
    if (random.nextBoolean()) {
      partition();
    }
  }

  private static void restart(Member victim) {
    victim.crash();
    victim.start();
  }

  private void partition() {
    group.links.heal();
    List<Member> side = group.members().stream().filter(member -> random.nextBoolean()).toList();
    for (Member other : group.members()) {
      if (!side.contains(other)) {
        side.forEach(one -> group.links.cut(one, other));
        side.forEach(one -> group.links.cut(other, one));
      }
    }
  }
}
