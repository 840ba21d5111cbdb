package dev.keel.lab.cluster.traffic;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The random draws of a run. They are the same on every machine. */
public record RandomChoices(RandomGenerator random) {
  public boolean oneIn(int odds) {
    return random.nextInt(odds) == 0;
  }

  /** Any number from {@code least} to {@code most}, each as likely as the next. */
  public int from(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** Like {@link #from}, but it is each order of magnitude that is as likely as the next. */
  public int scale(int least, int most) {
    return (int) (least * StrictMath.pow((most + 1.0) / least, random.nextDouble()));
  }

  public Duration micros(int least, int most) {
    return Duration.ofNanos(scale(least, most) * 1_000L);
  }

  public Duration millis(int least, int most) {
    return micros(least * 1_000, most * 1_000);
  }

  /** The wait for something that happens at random, once in {@code mean} on average. */
  public Duration gap(Duration mean) {
    return Duration.ofNanos((long) (mean.toNanos() * -StrictMath.log(1 - random.nextDouble())));
  }

  public <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** So many different items, in any order. */
  public <T> List<T> some(int count, List<T> items) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }
}
