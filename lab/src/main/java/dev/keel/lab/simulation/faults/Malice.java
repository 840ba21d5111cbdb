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
public record Malice(List<Fault> faults, List<Moment> moments, Duration gap) {
  /** A run with few kinds of fault repeats and combines them, as one with all kinds seldom does. */
  public static Malice draw(Dice dice) {
    List<Fault> all = List.of(Fault.values());
    List<Fault> faults = new ArrayList<>(dice.some(dice.scale(2, all.size()), all));
    List<Fault> staples =
        List.of(
            Fault.KILL,
            Fault.POWER_CUT,
            Fault.POWER_CUT_OF_ALL,
            Fault.PAUSE,
            Fault.ISOLATION,
            Fault.CUT_PAIR);
    faults.addAll(dice.some(dice.from(1, 2), staples));
    List<Moment> moments = List.of(Moment.values());
    return new Malice(
        List.copyOf(faults),
        List.copyOf(dice.some(dice.scale(1, moments.size()), moments)),
        dice.millis(700, 6_000));
  }
}
