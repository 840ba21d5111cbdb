package dev.keel.lab.bench.fleet;

import java.util.List;
import java.util.stream.Stream;

/** The packets that go from one address to another. */
public record Flow(String from, String to) {
  public static List<Flow> oneWay(List<String> senders, List<String> receivers) {
    return senders.stream()
        .flatMap(from -> receivers.stream().map(to -> new Flow(from, to)))
        .toList();
  }

  public static List<Flow> between(List<String> these, List<String> those) {
    return Stream.concat(oneWay(these, those).stream(), oneWay(those, these).stream()).toList();
  }
}
