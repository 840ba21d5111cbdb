package dev.keel.lab.benchmark.workload;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Walks over every event of a run, in order of time. Each generator process, and the analyzer,
 * walks the same schedule for itself, so nothing that the system does can change what was meant to
 * be sent.
 */
public final class Arrivals {
  private final Population population;
  private final Workload workload;
  private final KeyChooser keyChooser;
  private final Weights bursts;
  private final Weights sizes;
  private final double meanBurst;
  private final RandomGenerator random;
  private int phase;
  private long phaseEndNanos;
  private double clockNanos;
  private int leftInBurst;
  private long id = -1;
  private int topic;
  private int feed;
  private int key;
  private int bytes;

  public Arrivals(Population population) {
    this.population = population;
    this.workload = population.workload();
    this.keyChooser = new KeyChooser(workload);
    this.bursts = workload.burst().weights();
    this.sizes = workload.recordBytes().weights();
    this.meanBurst = workload.burst().mean();
    this.random = workload.random("arrivals", 0);
    this.phaseEndNanos = workload.spanOfPhase(0).toNanos();
  }

  /** Moves to the next event, if there is one. */
  public boolean next() {
    if (leftInBurst == 0 && !arrive()) {
      return false;
    }
    leftInBurst--;
    id++;
    key = keyChooser.key(random);
    bytes = workload.recordBytes().parts().get(sizes.draw(random)).value();
    return true;
  }

  /** The event's place in the whole schedule, from 0. */
  public long id() {
    return id;
  }

  public long intendedNanos() {
    return (long) clockNanos;
  }

  public int topic() {
    return topic;
  }

  public int feed() {
    return feed;
  }

  public int key() {
    return key;
  }

  public int bytes() {
    return bytes;
  }

  /**
   * A Poisson process has no memory, so one that runs past a phase's end simply starts again there.
   */
  private boolean arrive() {
    while (phase < workload.phases().size()) {
      Phase current = workload.phases().get(phase);
      clockNanos += random.nextExponential() * 1e9 * meanBurst / current.rate();
      if (clockNanos < phaseEndNanos) {
        topic = keyChooser.topic(current, intendedNanos(), random);
        List<Integer> slots = population.topics().get(topic).slots();
        feed = slots.get(random.nextInt(slots.size()));
        leftInBurst = workload.burst().parts().get(bursts.draw(random)).value();
        return true;
      }
      clockNanos = phaseEndNanos;
      phaseEndNanos =
          ++phase < workload.phases().size()
              ? workload.spanOfPhase(phase).toNanos()
              : phaseEndNanos;
    }
    return false;
  }
}
