package dev.keel.lab.chaos;

import dev.keel.lab.bench.fleet.Flow;
import dev.keel.lab.bench.fleet.Namespaces;
import dev.keel.lab.history.Harm;
import dev.keel.lab.recording.FaultLog;
import dev.keel.lab.traffic.Dice;
import dev.keel.lab.traffic.Station;
import dev.keel.protocol.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Faults of the network. Each is in force while {@code meanwhile} runs, and is then undone. */
record NetworkFaults(Namespaces network, FaultLog log, Dice dice) {
  private static final Duration SILENCE = Duration.ofMillis(200);

  /** Cuts the smaller side off, both ways. One quarter of clients is confined to each side. */
  void partition(List<Integer> smaller, Runnable meanwhile) {
    List<Integer> larger = network.others(smaller);
    List<Quarter> quarters = dice.some(2, Quarter.CONFINABLE);
    List<String> cutOff = side(smaller, quarters.getFirst());
    List<Flow> flows = new ArrayList<>(Flow.between(network.hosts(smaller), network.hosts(larger)));
    flows.addAll(flowsBetween(quarters.getFirst(), larger));
    flows.addAll(flowsBetween(quarters.getLast(), smaller));

    FaultLog.Entry fault = log.begin(Harm.CUT_OFF, cutOff);
    Runnable mend = network.drop(flows);
    FaultLog.Entry inForce = log.partition(List.of(cutOff, side(larger, quarters.getLast())));
    Invariant.check(
        !network.isAnswered(smaller.getFirst(), larger.getFirst(), SILENCE),
        "no traffic passes a partition");
    meanwhile.run();
    inForce.end();
    mend.run();
    fault.end();
  }

  /** Cuts a quarter's clients off from every broker. */
  void maroon(Runnable meanwhile) {
    Quarter quarter = dice.any(Quarter.CONFINABLE);
    FaultLog.Entry fault = log.begin(Harm.CUT_OFF, quarter.hosts());
    Runnable mend = network.drop(flowsBetween(quarter, network.others(List.of())));
    meanwhile.run();
    mend.run();
    fault.end();
  }

  /** Loses either all that some brokers send to the rest, or all that the rest send to them. */
  void oneWay(List<Integer> victims, Runnable meanwhile) {
    List<String> these = network.hosts(victims);
    List<String> those = network.hosts(network.others(victims));
    hinder(
        victims, dice.oneIn(2) ? Flow.oneWay(these, those) : Flow.oneWay(those, these), meanwhile);
  }

  /** Cuts one broker from some of the others, but not from all. */
  void breakLinks(int victim, Runnable meanwhile) {
    List<Integer> others = network.others(List.of(victim));
    List<Integer> peers = dice.some(dice.from(1, others.size() - 1), others);
    hinder(
        Stream.concat(Stream.of(victim), peers.stream()).toList(),
        Flow.between(List.of(network.host(victim)), network.hosts(peers)),
        meanwhile);
  }

  private void hinder(List<Integer> victims, List<Flow> flows, Runnable meanwhile) {
    FaultLog.Entry fault = log.begin(Harm.HINDERED, Processes.names(victims));
    Runnable mend = network.drop(flows);
    meanwhile.run();
    mend.run();
    fault.end();
  }

  private List<Flow> flowsBetween(Quarter quarter, List<Integer> brokers) {
    return Flow.between(
        List.of(network.clients()),
        brokers.stream()
            .map(broker -> network.door(network.host(broker), quarter.door()))
            .toList());
  }

  /** An HTTP caller is on the side of the broker that it calls. */
  private static List<String> side(List<Integer> brokers, Quarter quarter) {
    List<String> names = new ArrayList<>(Processes.names(brokers));
    brokers.forEach(broker -> names.addAll(Station.hostsOf(Load.callersOf(broker))));
    names.addAll(quarter.hosts());
    return names;
  }
}
