package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.fault.FaultKind;
import java.util.List;

/** The kinds of fault that the simulation can inject. */
public final class SimFaults {
  /** A seed draws by index, so any change here gives every seed another run. */
  public static final List<FaultKind> KINDS =
      List.of(
          FaultKind.KILL,
          FaultKind.RESTART,
          FaultKind.REBOOT,
          FaultKind.POWER_CUT,
          FaultKind.POWER_CUT_OF_SEVERAL,
          FaultKind.POWER_CUT_OF_ALL,
          FaultKind.POWER_CUT_OF_ZONE,
          FaultKind.POWER_CUT_STALEST_FIRST,
          FaultKind.FAILED_FLUSH,
          FaultKind.FULL_DISK,
          FaultKind.WIPE,
          FaultKind.WIPE_SOLE_COPY,
          FaultKind.ROLL_BACK,
          FaultKind.ROLL_BACK_ONE_OF_TWO_COPIES,
          FaultKind.STALE_PROOF,
          FaultKind.FLIP_BIT,
          FaultKind.READ_ERRORS,
          FaultKind.TRUNCATE,
          FaultKind.LOST_JOURNAL_TAIL,
          FaultKind.LOST_BROKER,
          FaultKind.NEW_BROKER,
          FaultKind.DRAIN,
          FaultKind.PAUSE,
          FaultKind.SUSPENSION,
          FaultKind.STUTTER,
          FaultKind.SLOW_MACHINE,
          FaultKind.SLOW_DISK,
          FaultKind.CLOCK_JUMP,
          FaultKind.CLOCK_DRIFT,
          FaultKind.CLOCK_STANDSTILL,
          FaultKind.ISOLATE,
          FaultKind.PARTITION,
          FaultKind.MAJORITY_OF_REPLICAS_IN_MINORITY,
          FaultKind.ONE_WAY_PARTITION,
          FaultKind.CUT_PAIR,
          FaultKind.PARTIAL_PARTITION,
          FaultKind.BROKEN_CONNECTIONS,
          FaultKind.LOST_PACKETS,
          FaultKind.SLOW_NETWORK,
          FaultKind.LATE_FRAMES,
          FaultKind.LATE_STEP,
          FaultKind.DUPLICATE_REQUESTS,
          FaultKind.CLIENT_CRASH,
          FaultKind.CLIENT_PAUSE,
          FaultKind.CLIENT_CUT,
          FaultKind.SPLIT_OR_MERGE);

  private SimFaults() {}

  static boolean damagesDisk(FaultKind kind) {
    return switch (kind) {
      case WIPE,
          WIPE_SOLE_COPY,
          ROLL_BACK,
          ROLL_BACK_ONE_OF_TWO_COPIES,
          STALE_PROOF,
          FLIP_BIT,
          READ_ERRORS,
          TRUNCATE,
          LOST_JOURNAL_TAIL,
          LOST_BROKER ->
          true;
      default -> false;
    };
  }
}
