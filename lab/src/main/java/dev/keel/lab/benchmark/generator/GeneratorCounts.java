package dev.keel.lab.benchmark.generator;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One process's running counts.
 *
 * @param unassigned members that should be ready before the first phase, and are not
 * @param due events whose time has come
 * @param pairsDue the deliveries that those should lead to
 * @param recordsSent by broker
 * @param problems failures of the generator itself
 */
public record GeneratorCounts(
    long unassigned,
    long due,
    long answered,
    long pairsDue,
    long delivered,
    long extraRequests,
    List<Long> recordsSent,
    long cpuNanos,
    List<String> problems) {
  public GeneratorCounts plus(GeneratorCounts other) {
    List<Long> sent =
        IntStream.range(0, recordsSent.size())
            .mapToObj(broker -> recordsSent.get(broker) + other.recordsSent.get(broker))
            .toList();
    return new GeneratorCounts(
        unassigned + other.unassigned,
        due + other.due,
        answered + other.answered,
        pairsDue + other.pairsDue,
        delivered + other.delivered,
        extraRequests + other.extraRequests,
        sent,
        cpuNanos + other.cpuNanos,
        Stream.concat(problems.stream(), other.problems.stream()).toList());
  }
}
