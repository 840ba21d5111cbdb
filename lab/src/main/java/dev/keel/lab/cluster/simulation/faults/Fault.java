package dev.keel.lab.cluster.simulation.faults;

/** The things that a nemesis can do. */
public enum Fault {
  KILL,
  /** It hands its work over first, unless it is restarted before it has. */
  GRACEFUL_STOP,
  POWER_CUT,
  POWER_CUT_OF_SEVERAL,
  POWER_CUT_OF_ALL,
  /** A power cut of all, after which those whose disks were furthest behind come back first. */
  FORGETFUL_MAJORITY,
  FAILED_FLUSH,
  FULL_DISK,
  WIPED_DISK,
  /** A writer is left with records that nobody else has, and is wiped as they are being copied. */
  WIPED_SOLE_COPY,
  ROLLED_BACK_DISK,
  FLIPPED_BIT,
  TRUNCATED_FILE,
  /** One of the only two copies of a record is cut from its journal, while the other is away. */
  LOST_JOURNAL_TAIL,
  LOST_BROKER,
  NEW_BROKER,
  PAUSE,
  /** A pause during which the machine's clocks stand still. */
  SUSPENSION,
  STUTTER,
  SLOW_MACHINE,
  SLOW_DISK,
  CLOCK_JUMP,
  CLOCK_DRIFT,
  CLOCK_STANDSTILL,
  /** One broker against all the others. */
  ISOLATION,
  PARTITION,
  /**
   * A writer and its follower are cut off with the clients, for longer than they take to notice.
   */
  MAJORITY_OF_REPLICAS_IN_MINORITY,
  ONE_WAY_PARTITION,
  /** Two machines lose each other, and nobody else. */
  CUT_PAIR,
  /** Paths are cut at random, so that nobody agrees on who is there. */
  TANGLE,
  BROKEN_CONNECTIONS,
  LOST_PACKETS,
  SLOW_NETWORK,
  /** Single connections stall, while others between the same machines carry on. */
  LATE_FRAMES,
  /** Every message of one delicate kind is late. */
  LATE_STEP,
  DUPLICATE_REQUESTS,
  CLIENT_CRASH,
  CLIENT_PAUSE,
  CLIENT_CUT,
  RESHAPE;

  boolean damagesDisk() {
    return switch (this) {
      case WIPED_DISK,
          WIPED_SOLE_COPY,
          ROLLED_BACK_DISK,
          FLIPPED_BIT,
          TRUNCATED_FILE,
          LOST_JOURNAL_TAIL,
          LOST_BROKER ->
          true;
      default -> false;
    };
  }
}
