package dev.keel.raft.fuzz;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.raft.core.RaftMessage;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;

/** A network that cuts, loses, delays, repeats and so reorders. */
final class Links {
  private record Direction(DiskId from, DiskId to) {}

  private final Agenda agenda;
  private final Random random;
  private final Set<Direction> cuts = new HashSet<>();
  private final int usualDelayMillis;
  private int troublePercent;

  Links(Agenda agenda, Random random) {
    this.agenda = agenda;
    this.random = random;
    this.usualDelayMillis = random.nextBoolean() ? 60 : 5;
  }

  void cut(Member from, Member to) {
    cuts.add(new Direction(from.id.disk(), to.id.disk()));
  }

  void heal() {
    cuts.clear();
  }

  /** This share of messages is lost, and as many are delivered late, or again. */
  void setTrouble(int percent) {
    troublePercent = percent;
  }

  void carry(RaftMessage message, Runnable delivery) {
    if (cuts.contains(new Direction(message.from().disk(), message.to().disk()))) {
      return;
    }
    if (random.nextInt(100) >= troublePercent) {
      agenda.after(1 + random.nextInt(usualDelayMillis), delivery);
    }
    if (random.nextInt(100) < troublePercent) {
      agenda.after(random.nextInt(random.nextBoolean() ? 600 : 6_000), delivery);
    }
  }
}
