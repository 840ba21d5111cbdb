package dev.keel.lab.fault;

/**
 * Every kind of fault that the lab can inject. The simulation, the chaos run and the benchmark each
 * list the kinds that they support, in the order in which a seed draws them, so the order here is
 * free. Workload files, command lines and reports use these names.
 */
public enum FaultKind {
  /** SIGKILL, and later a start on the same disk. The page cache survives. */
  KILL,
  KILL_SEVERAL,
  KILL_ALL,
  /** SIGTERM, which lets the broker hand its work over, and later a start on the same disk. */
  RESTART,
  /** A planned reboot: SIGTERM, and later a start on a machine that has lost its memory. */
  REBOOT,
  /**
   * A crash that loses the machine's memory, and in a simulation every write since the last fsync.
   */
  POWER_CUT,
  POWER_CUT_OF_SEVERAL,
  POWER_CUT_OF_ALL,
  POWER_CUT_OF_ZONE,
  /** A power cut of all, after which the brokers whose disks were furthest behind start first. */
  POWER_CUT_STALEST_FIRST,
  /** A broker stays dead until the others have re-replicated its data, and then returns. */
  LONG_OUTAGE,
  /** A broker and its disk are gone for good. */
  LOST_BROKER,
  NEW_BROKER,
  /** A broker is drained, and then either removed or put back to work. */
  DRAIN,

  /** SIGSTOP, and later SIGCONT. */
  PAUSE,
  /** A pause during which the machine's clocks stand still. */
  SUSPENSION,
  /** Many short pauses. */
  STUTTER,
  SLOW_MACHINE,
  CLOCK_JUMP,
  CLOCK_DRIFT,
  CLOCK_STANDSTILL,

  SLOW_DISK,
  FAILED_FLUSH,
  FULL_DISK,
  /** A kill, and later a start on an empty disk. */
  WIPE,
  /** A writer has records that no follower has, and is wiped while they are being copied. */
  WIPE_SOLE_COPY,
  /** A disk is wiped, and a second as soon as a status says that nothing is under-replicated. */
  WIPE_AFTER_REPAIR,
  /** A disk is restored from an earlier copy. */
  ROLL_BACK,
  /** One of the only two disks that have a record is rolled back, while the other is down. */
  ROLL_BACK_ONE_OF_TWO_COPIES,
  /**
   * A volume moves to another machine, and the old one starts again with its disk and its proof.
   */
  STALE_PROOF,
  FLIP_BIT,
  /** For a while, or until a restart, reads of some sorted files fail. */
  READ_ERRORS,
  /** A file loses its end. */
  TRUNCATE,
  /** One of the only two copies of a record is cut from its journal, while the other is down. */
  LOST_JOURNAL_TAIL,
  /**
   * A broker is wiped, or is dead, paused or cut off until it is declared lost. Up to three more
   * faults follow during the repair, and with five brokers another disk may be wiped.
   */
  FAULTS_DURING_REPAIR,

  /** One broker is cut off from all the others. */
  ISOLATE,
  /** Packets between two sets of brokers are dropped in both directions. */
  PARTITION,
  /** A writer and its follower are cut off with the clients, for longer than detection takes. */
  MAJORITY_OF_REPLICAS_IN_MINORITY,
  ONE_WAY_PARTITION,
  /** Some pairs of brokers cannot reach each other, and the rest can. */
  PARTIAL_PARTITION,
  /** Exactly two brokers cannot reach each other. */
  CUT_PAIR,
  BROKEN_CONNECTIONS,
  LOST_PACKETS,
  SLOW_NETWORK,
  /** Single connections stall, while others between the same machines carry on. */
  LATE_FRAMES,
  /** Every message of one step of the protocol is delayed. */
  LATE_STEP,
  DUPLICATE_REQUESTS,

  CLIENT_CRASH,
  CLIENT_PAUSE,
  /** One client cannot reach one broker. */
  CLIENT_CUT,
  /** Some clients reach no broker, until their members' sessions have timed out. */
  ISOLATE_CLIENTS,
  SPLIT_OR_MERGE
}
