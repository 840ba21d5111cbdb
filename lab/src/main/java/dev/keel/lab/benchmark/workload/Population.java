package dev.keel.lab.benchmark.workload;

import java.time.Duration;
import java.util.List;

/**
 * The topics, feeds, groups, members and clients of a benchmark run. Topics, feeds, groups, members
 * and clients refer to each other by their indexes in these lists; a topic's index is its rank.
 *
 * @param clientOfFeed for each feed, its client; feeds' and members' clients are numbered apart
 * @param members the first members, and then those that replace them
 */
public record Population(
    Workload workload,
    List<Population.Topic> topics,
    List<Integer> clientOfFeed,
    List<Population.Group> groups,
    List<Population.Member> members,
    List<Population.Replacement> churn,
    List<Population.Split> splits) {
  /**
   * A system may choose a topic's first ranges or partitions from the last two components.
   *
   * @param slots the feed of each writer slot
   * @param groups those that subscribe to it
   */
  public record Topic(
      String name,
      List<Integer> slots,
      List<Integer> groups,
      double warmUpRate,
      int largestGroup) {}

  public enum Pace {
    PROMPT,
    SLOW,
    LATE
  }

  public record Group(String name, List<Integer> topics, int size, Pace pace) {}

  /** {@code joinNanos} is {@link #DURING_SETUP}, unless it is late or replaces another. */
  public record Member(int group, int client, long joinNanos) {
    public static final long DURING_SETUP = -1;
  }

  public enum Exit {
    LEAVE,
    CRASH,
    FREEZE
  }

  public record Replacement(long atNanos, int group, int oldMember, int newMember, Exit exit) {
    public static final Duration FROZEN = Duration.ofSeconds(12);

    public TimeSpan window() {
      return new TimeSpan(atNanos - TimeSpan.nanos(2), atNanos + TimeSpan.nanos(14));
    }
  }

  public record Split(long atNanos, int topic, int key) {}

  public static Population of(Workload workload) {
    return new PopulationBuilder(workload).population();
  }
}
