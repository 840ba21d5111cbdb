package dev.keel.lab.benchmark.fleet;

import java.util.List;
import java.util.stream.Stream;

/** The packets that go from one address to another. */
public record PacketFlow(String from, String to) {
  public static List<PacketFlow> oneWay(List<String> senders, List<String> receivers) {
    return senders.stream()
        .flatMap(from -> receivers.stream().map(to -> new PacketFlow(from, to)))
        .toList();
  }

  public static List<PacketFlow> between(List<String> these, List<String> those) {
    return Stream.concat(oneWay(these, those).stream(), oneWay(those, these).stream()).toList();
  }
}
