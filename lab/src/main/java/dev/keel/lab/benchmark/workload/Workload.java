package dev.keel.lab.benchmark.workload;

import com.dynatrace.hash4j.hashing.Hashing;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** What clients do and what goes wrong. It holds no setting of any broker. */
public record Workload(
    String about,
    long seed,
    int brokers,
    int topics,
    int feeds,
    int groups,
    WeightedValues members,
    WeightedValues topicsPerGroup,
    int perClient,
    double topicSkew,
    double fanoutSkew,
    int keysPerTopic,
    double keySkew,
    int hotTopics,
    double hotMoveS,
    WeightedValues recordBytes,
    WeightedValues burst,
    int commitMs,
    double slowShare,
    double lateShare,
    double churnPerS,
    List<Phase> phases,
    List<ScheduledFault> faults) {
  /** The longest that a run goes on after its last phase, with no new events. */
  public static final Duration DRAIN = Duration.ofSeconds(30);

  public TimeSpan spanOfPhase(int index) {
    double start = phases.stream().limit(index).mapToDouble(Phase::seconds).sum();
    return TimeSpan.ofSeconds(start, start + phases.get(index).seconds());
  }

  /** Every phase but the first, which is warm-up. */
  public TimeSpan scored() {
    return new TimeSpan(spanOfPhase(1).fromNanos(), lastPhase().toNanos());
  }

  /** Late groups join when it begins, and the drain begins when it ends. */
  public TimeSpan lastPhase() {
    return spanOfPhase(phases.size() - 1);
  }

  /**
   * The same under another seed, with every rate multiplied, and every phase and start of a fault
   * too.
   */
  public Workload varied(long otherSeed, double rateFactor, double timeFactor) {
    List<Phase> scaled =
        phases.stream()
            .map(
                phase ->
                    new Phase(
                        phase.seconds() * timeFactor,
                        phase.rate() * rateFactor,
                        phase.hotShare(),
                        phase.splitsPerHour(),
                        phase.cold()))
            .toList();
    List<ScheduledFault> moved =
        faults.stream()
            .map(
                fault ->
                    new ScheduledFault(
                        fault.atS() * timeFactor,
                        fault.kind(),
                        fault.target(),
                        fault.count(),
                        fault.forS()))
            .toList();
    return new Workload(
        about,
        otherSeed,
        brokers,
        topics,
        feeds,
        groups,
        members,
        topicsPerGroup,
        perClient,
        topicSkew,
        fanoutSkew,
        keysPerTopic,
        keySkew,
        hotTopics,
        hotMoveS,
        recordBytes,
        burst,
        commitMs,
        slowShare,
        lateShare,
        churnPerS,
        scaled,
        moved);
  }

  /** A source of chance for one purpose, so that no choice depends on how many others were made. */
  public RandomGenerator random(String purpose, long index) {
    return new SplittableRandom(
        Hashing.xxh3_64().hashStream().putLong(seed).putString(purpose).putLong(index).getAsLong());
  }
}
