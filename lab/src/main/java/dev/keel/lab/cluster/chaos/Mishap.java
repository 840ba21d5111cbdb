package dev.keel.lab.cluster.chaos;

import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.group.Member;
import java.time.Duration;
import java.util.List;

/** The kinds of fault. */
public enum Mishap {
  KILL(Part.PROCESS),
  KILL_SEVERAL(Part.PROCESS),
  KILL_ALL(Part.PROCESS),
  /** SIGTERM, and a new start once the broker has gone. */
  RESTART(Part.PROCESS),
  /** Aimed at a coordinator, which finds stale requests waiting when it wakes. */
  PAUSE(Part.PROCESS),
  STUTTER(Part.PROCESS),
  /** One broker, a coordinator, is cut off with some clients. */
  ISOLATE(Part.NETWORK),
  /** Two sides, each with clients of its own. */
  PARTITION(Part.NETWORK),
  ONE_WAY(Part.NETWORK),
  /** Some pairs of brokers cannot reach each other, and the rest can. */
  BROKEN_LINKS(Part.NETWORK),
  /** Some clients reach no broker, until their members have timed out. */
  MAROON(Part.NETWORK),
  WIPE(Part.DISK),
  /** A disk is restored from an earlier copy. */
  ROLL_BACK(Part.DISK),
  /**
   * A broker is dead until the others have made up for it, if they are enough to, and then returns.
   */
  ABANDON(Part.DISK),
  FLIP_BIT(Part.DISK),
  TRUNCATE(Part.DISK),
  /**
   * A broker is wiped, or is dead, paused or cut off until it is lost. Up to three more faults
   * strike from then on, and with five brokers another disk may be wiped before it returns.
   */
  FAULTS_DURING_REPAIR(Part.DISK),
  /** A disk is wiped, and a second as soon as a status says that nothing is under-replicated. */
  WIPE_AFTER_REPAIR(Part.DISK);

  public enum Part {
    PROCESS,
    NETWORK,
    DISK
  }

  private final Part part;

  Mishap(Part part) {
    this.part = part;
  }

  public Part part() {
    return part;
  }

  static boolean needCuts(List<Mishap> mishaps) {
    return mishaps.stream().anyMatch(mishap -> mishap.part == Part.NETWORK);
  }

  /** Disks are harmed only in a cluster that is whole, and the log has one cut at a time. */
  boolean mayOverlap(Mishap first) {
    return part == Part.PROCESS || (part == Part.NETWORK && first.part != Part.NETWORK);
  }

  /** For how long it is in force, at least. */
  Duration length(RandomChoices random) {
    return switch (this) {
      case KILL, KILL_SEVERAL, KILL_ALL, RESTART, WIPE, ROLL_BACK, ABANDON ->
          random.millis(50, 6_000);
      case PAUSE, STUTTER, ONE_WAY, BROKEN_LINKS -> random.millis(1_500, 9_000);
      case ISOLATE, PARTITION -> random.millis(3_000, 14_000);
      case MAROON -> Member.SESSION_TIMEOUT.plus(random.millis(100, 3_000));
      case FLIP_BIT, TRUNCATE, FAULTS_DURING_REPAIR, WIPE_AFTER_REPAIR -> Duration.ZERO;
    };
  }
}
