package dev.keel.lab.benchmark.fleet;

import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.workload.Population;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Gives the answers that a test has set, in order, and then repeats the last. */
final class ScriptedOperator implements SystemOperator {
  private final List<int[]> coordinators;
  private final List<Boolean> replicated;
  private final AtomicInteger lookUps = new AtomicInteger();
  private final AtomicInteger checks = new AtomicInteger();

  ScriptedOperator(List<int[]> coordinators, List<Boolean> replicated) {
    this.coordinators = coordinators;
    this.replicated = replicated;
  }

  /** Broker 1 has the most groups, and brokers 0 and 2 tie. Nothing ever changes. */
  static ScriptedOperator steady() {
    return new ScriptedOperator(List.of(new int[] {1, 1, 1, 2, 0, -1}), List.of(true));
  }

  int replicationChecks() {
    return checks.get();
  }

  @Override
  public int[] coordinators(List<String> groups) {
    return next(coordinators, lookUps);
  }

  @Override
  public boolean isFullyReplicated() {
    return next(replicated, checks);
  }

  /** The server that is no broker leads it all. */
  @Override
  public long[] metadataLed(List<String> topics) {
    return new long[] {0, 0, 0, topics.size()};
  }

  @Override
  public void awaitCluster() {}

  @Override
  public void createTopics(List<Population.Topic> topics) {}

  @Override
  public boolean split(String topic, byte[] key) {
    return false;
  }

  @Override
  public boolean canSplit() {
    return false;
  }

  @Override
  public long splitsMade(List<String> topics) {
    return 0;
  }

  @Override
  public void close() {}

  private static <T> T next(List<T> answers, AtomicInteger asked) {
    return answers.get(Math.min(asked.getAndIncrement(), answers.size() - 1));
  }
}
