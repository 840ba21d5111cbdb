package dev.keel.lab.cluster.chaos;

import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.lab.fault.FaultKind;
import dev.keel.protocol.group.Member;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The kinds of fault that a chaos run can inject, which may overlap, and how long each lasts. */
public final class ChaosFaults {
  static final List<FaultKind> PROCESS =
      List.of(
          FaultKind.KILL,
          FaultKind.KILL_SEVERAL,
          FaultKind.KILL_ALL,
          FaultKind.RESTART,
          FaultKind.REBOOT,
          FaultKind.POWER_CUT,
          FaultKind.POWER_CUT_OF_ALL,
          FaultKind.PAUSE,
          FaultKind.STUTTER);
  static final List<FaultKind> NETWORK =
      List.of(
          FaultKind.ISOLATE,
          FaultKind.PARTITION,
          FaultKind.ONE_WAY_PARTITION,
          FaultKind.PARTIAL_PARTITION,
          FaultKind.ISOLATE_CLIENTS);
  private static final List<FaultKind> DISK =
      List.of(
          FaultKind.WIPE,
          FaultKind.ROLL_BACK,
          FaultKind.LONG_OUTAGE,
          FaultKind.FLIP_BIT,
          FaultKind.TRUNCATE,
          FaultKind.FAULTS_DURING_REPAIR,
          FaultKind.WIPE_AFTER_REPAIR);

  /** A seed draws by index, so any change here gives every seed other faults. */
  public static final List<FaultKind> KINDS =
      Stream.of(PROCESS, NETWORK, DISK).flatMap(List::stream).toList();

  private ChaosFaults() {}

  static boolean needCuts(List<FaultKind> kinds) {
    return kinds.stream().anyMatch(NETWORK::contains);
  }

  /** Disks are damaged only in a fully replicated cluster, and a history has one cut at a time. */
  static boolean mayOverlap(FaultKind first, FaultKind second) {
    return PROCESS.contains(second) || (NETWORK.contains(second) && !NETWORK.contains(first));
  }

  static IllegalArgumentException unsupported(FaultKind kind) {
    return new IllegalArgumentException(
        "A chaos run cannot inject " + kind + ". It can: " + KINDS + ".");
  }

  /** For how long a fault is in force, at least. */
  static Duration length(FaultKind kind, RandomChoices random) {
    return switch (kind) {
      case KILL,
          KILL_SEVERAL,
          KILL_ALL,
          RESTART,
          REBOOT,
          POWER_CUT,
          POWER_CUT_OF_ALL,
          WIPE,
          ROLL_BACK,
          LONG_OUTAGE ->
          random.millis(50, 6_000);
      case PAUSE, STUTTER, ONE_WAY_PARTITION, PARTIAL_PARTITION -> random.millis(1_500, 9_000);
      case ISOLATE, PARTITION -> random.millis(3_000, 14_000);
      case ISOLATE_CLIENTS -> Member.SESSION_TIMEOUT.plus(random.millis(100, 3_000));
      case FLIP_BIT, TRUNCATE, FAULTS_DURING_REPAIR, WIPE_AFTER_REPAIR -> Duration.ZERO;
      default -> throw unsupported(kind);
    };
  }
}
