package dev.keel.lab.benchmark.system;

import dev.keel.lab.benchmark.workload.Population;
import java.util.List;

/**
 * The admin operations that a benchmark run needs of a cluster. Every call blocks, and any thread
 * may make it.
 */
public interface SystemOperator extends AutoCloseable {
  /**
   * Waits for the servers that have just been started, and forms them into a cluster if need be.
   */
  void awaitCluster();

  void createTopics(List<Population.Topic> topics);

  /** The broker that coordinates each of these groups, by its index, or -1 if none is known. */
  int[] coordinators(List<String> groups);

  /** For each server, of how many of these topics it leads the metadata. */
  long[] metadataLed(List<String> topics);

  /** Asks to halve the range that holds a key, and says whether that was done. */
  boolean split(String topic, byte[] key);

  /** Whether it has {@link #split} at all. */
  boolean canSplit();

  /** How many splits the system has made in these topics, asked for or not. */
  long splitsMade(List<String> topics);

  /** Whether the system says that all its data has three replicas. */
  boolean isFullyReplicated();

  @Override
  void close();
}
