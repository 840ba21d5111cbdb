package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.lab.fault.FaultKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The faults, triggers and pacing that one run's nemesis uses.
 *
 * @param faults those that it uses, some perhaps more than once, to make them likelier
 * @param triggers those that it waits for
 * @param gap the mean time between its faults, not counting those that follow up
 */
public record NemesisProfile(
    FaultPacing faultPacing, List<FaultKind> faults, List<FaultTrigger> triggers, Duration gap) {
  private static final List<FaultKind> LOSSES =
      List.of(
          FaultKind.KILL,
          FaultKind.RESTART,
          FaultKind.REBOOT,
          FaultKind.POWER_CUT,
          FaultKind.PAUSE,
          FaultKind.ISOLATE);
  private static final List<FaultKind> COMMON_FAULTS =
      List.of(
          FaultKind.KILL,
          FaultKind.POWER_CUT,
          FaultKind.POWER_CUT_STALEST_FIRST,
          FaultKind.PAUSE,
          FaultKind.PARTITION,
          FaultKind.CUT_PAIR);

  /** A run with few kinds of fault repeats and combines them, as one with all kinds seldom does. */
  public static NemesisProfile draw(RandomChoices random) {
    List<FaultTrigger> triggers = someOf(List.of(FaultTrigger.values()), 1, random);
    if (random.oneIn(6)) {
      return new NemesisProfile(
          FaultPacing.ONE_AT_A_TIME, LOSSES, triggers, Duration.ofMillis(500));
    }
    List<FaultKind> faults = new ArrayList<>(someOf(SimFaults.KINDS, 2, random));
    faults.addAll(random.some(random.from(1, 2), COMMON_FAULTS));
    return new NemesisProfile(
        random.oneIn(4) ? FaultPacing.LONG : FaultPacing.SHORT,
        List.copyOf(faults),
        triggers,
        random.millis(700, 6_000));
  }

  private static <T> List<T> someOf(List<T> all, int least, RandomChoices random) {
    return random.some(random.scale(least, all.size()), all);
  }
}
