package dev.keel.lab.benchmark.generator;

/**
 * Which of a run's generator processes this is. It plays every {@code of}-th client, and audits
 * likewise.
 */
public record GeneratorShard(int index, int of) {
  boolean includes(int number) {
    return number % of == index;
  }
}
