package dev.keel.lab.benchmark.analysis;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.Workload;

/**
 * Which stream of a trace a row belongs in. Every process works it out from the population alone.
 *
 * @param fingerprint tells traces of this workload from those of any other
 */
record TraceLayout(int buckets, long fingerprint) {
  static final int COMMITS = 0;
  static final int INVENTIONS = 1;

  private static final int STREAMS_WITHOUT_A_KEY = 2;
  private static final int ROWS_IN_A_BUCKET = 100_000;
  private static final int FEWEST_BUCKETS = 16;
  private static final int MOST_BUCKETS = 2048;

  /** The kinds of row that each bucket has a stream of. */
  enum Rows {
    SCHEDULED,
    SENT,
    DELIVERED,
    AUDITED,
    UNREADABLE
  }

  private static final int KINDS = Rows.values().length;

  static TraceLayout of(Population population) {
    Workload workload = population.workload();
    double events =
        workload.phases().stream().mapToDouble(phase -> phase.rate() * phase.seconds()).sum();
    double readers =
        population.topics().stream().mapToInt(topic -> topic.groups().size()).average().orElse(0);
    long buckets = (long) (events * (2 + readers) / ROWS_IN_A_BUCKET);
    return new TraceLayout(
        Math.clamp(buckets, FEWEST_BUCKETS, MOST_BUCKETS),
        Hashing.xxh3_64().hashCharsToLong(workload.toString()));
  }

  int streams() {
    return STREAMS_WITHOUT_A_KEY + buckets * KINDS;
  }

  @SuppressWarnings("EnumOrdinal") // A trace is read by the build that wrote it.
  int stream(Rows kind, int bucket) {
    return STREAMS_WITHOUT_A_KEY + bucket * KINDS + kind.ordinal();
  }

  int stream(Rows kind, int topic, int key) {
    return stream(kind, Math.floorMod(Hashing.xxh3_64().hashIntIntToLong(topic, key), buckets));
  }
}
