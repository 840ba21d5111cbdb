package dev.keel.lab.simulation.faults;

import dev.keel.lab.traffic.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The taste of one run's nemesis.
 *
 * @param faults those that it uses, some perhaps more than once, to make them likelier
 * @param moments those that it lies in wait for
 * @param gap the mean time between its blows, not counting those that follow up
 */
public record Malice(Temper temper, List<Fault> faults, List<Moment> moments, Duration gap) {
  private static final List<Fault> LOSSES =
      List.of(Fault.KILL, Fault.GRACEFUL_STOP, Fault.POWER_CUT, Fault.PAUSE, Fault.ISOLATION);
  private static final List<Fault> STAPLES =
      List.of(
          Fault.KILL,
          Fault.POWER_CUT,
          Fault.FORGETFUL_MAJORITY,
          Fault.PAUSE,
          Fault.PARTITION,
          Fault.CUT_PAIR);

  /** A run with few kinds of fault repeats and combines them, as one with all kinds seldom does. */
  public static Malice draw(Dice dice) {
    List<Moment> moments = someOf(List.of(Moment.values()), 1, dice);
    if (dice.oneIn(6)) {
      return new Malice(Temper.GENTLE, LOSSES, moments, Duration.ofMillis(500));
    }
    List<Fault> faults = new ArrayList<>(someOf(List.of(Fault.values()), 2, dice));
    faults.addAll(dice.some(dice.from(1, 2), STAPLES));
    return new Malice(
        dice.oneIn(4) ? Temper.STUBBORN : Temper.HASTY,
        List.copyOf(faults),
        moments,
        dice.millis(700, 6_000));
  }

  private static <T> List<T> someOf(List<T> all, int least, Dice dice) {
    return dice.some(dice.scale(least, all.size()), all);
  }
}
