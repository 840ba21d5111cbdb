package dev.keel.microraft.fuzz;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;

/** A network that cuts, loses, delays, repeats and so reorders. */
final class Links {
  private record Direction(Name from, Name to) {}

  private final Agenda agenda;
  private final Random random;
  private final Set<Direction> cuts = new HashSet<>();
  private int troublePercent;

  Links(Agenda agenda, Random random) {
    this.agenda = agenda;
    this.random = random;
  }

  void cut(Name from, Name to) {
    cuts.add(new Direction(from, to));
  }

  void heal() {
    cuts.clear();
  }

  /** This share of messages is lost, and as many are delivered late, or again. */
  void setTrouble(int percent) {
    troublePercent = percent;
  }

  void carry(Name from, Name to, Runnable delivery) {
    if (cuts.contains(new Direction(from, to))) {
      return;
    }
    if (random.nextInt(100) >= troublePercent) {
      agenda.after(1 + random.nextInt(60), delivery);
    }
    if (random.nextInt(100) < troublePercent) {
      agenda.after(random.nextInt(6_000), delivery);
    }
  }
}
