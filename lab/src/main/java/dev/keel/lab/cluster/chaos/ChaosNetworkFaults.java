package dev.keel.lab.cluster.chaos;

import dev.keel.lab.benchmark.fleet.Namespaces;
import dev.keel.lab.benchmark.fleet.PacketFlow;
import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.lab.cluster.traffic.ClientProcess;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Faults of the network. Each is in force while {@code meanwhile} runs, and is then undone. */
record ChaosNetworkFaults(Namespaces network, FaultLog log, RandomChoices random) {
  private static final Duration SILENCE = Duration.ofMillis(200);

  /** Cuts the smaller side off, both ways. One zone of clients is confined to each side. */
  void partition(List<Integer> smaller, Runnable meanwhile) {
    List<Integer> larger = network.others(smaller);
    List<ClientZone> clientZones = random.some(2, ClientZone.CONFINABLE);
    List<String> cutOff = side(smaller, clientZones.getFirst());
    List<PacketFlow> flows =
        new ArrayList<>(PacketFlow.between(network.hosts(smaller), network.hosts(larger)));
    flows.addAll(flowsBetween(clientZones.getFirst(), larger));
    flows.addAll(flowsBetween(clientZones.getLast(), smaller));

    FaultLog.Entry fault = log.begin(FaultEffect.CUT_OFF, cutOff);
    Runnable mend = network.drop(flows);
    FaultLog.Entry inForce = log.partition(List.of(cutOff, side(larger, clientZones.getLast())));
    Invariant.check(
        !network.isAnswered(smaller.getFirst(), larger.getFirst(), SILENCE),
        "no traffic passes a partition");
    meanwhile.run();
    inForce.end();
    mend.run();
    fault.end();
  }

  /** Cuts a zone's clients off from every broker. */
  void isolateClients(Runnable meanwhile) {
    ClientZone clientZone = random.any(ClientZone.CONFINABLE);
    FaultLog.Entry fault = log.begin(FaultEffect.CUT_OFF, clientZone.hosts());
    Runnable mend = network.drop(flowsBetween(clientZone, network.others(List.of())));
    meanwhile.run();
    mend.run();
    fault.end();
  }

  /** Loses either all that some brokers send to the rest, or all that the rest send to them. */
  void partitionOneWay(List<Integer> victims, Runnable meanwhile) {
    List<String> these = network.hosts(victims);
    List<String> those = network.hosts(network.others(victims));
    dropFlows(
        victims,
        random.oneIn(2) ? PacketFlow.oneWay(these, those) : PacketFlow.oneWay(those, these),
        meanwhile);
  }

  /** Cuts one broker from some of the others, but not from all. */
  void partitionPartially(int victim, Runnable meanwhile) {
    List<Integer> others = network.others(List.of(victim));
    List<Integer> peers = random.some(random.from(1, others.size() - 1), others);
    dropFlows(
        Stream.concat(Stream.of(victim), peers.stream()).toList(),
        PacketFlow.between(List.of(network.host(victim)), network.hosts(peers)),
        meanwhile);
  }

  private void dropFlows(List<Integer> victims, List<PacketFlow> flows, Runnable meanwhile) {
    FaultLog.Entry fault = log.begin(FaultEffect.HINDERED, BrokerProcesses.names(victims));
    Runnable mend = network.drop(flows);
    meanwhile.run();
    mend.run();
    fault.end();
  }

  private List<PacketFlow> flowsBetween(ClientZone clientZone, List<Integer> brokers) {
    return PacketFlow.between(
        List.of(network.clients()),
        brokers.stream()
            .map(broker -> network.zoneAddress(network.host(broker), clientZone.index()))
            .toList());
  }

  /** An HTTP caller is on the side of the broker that it calls. */
  private static List<String> side(List<Integer> brokers, ClientZone clientZone) {
    List<String> names = new ArrayList<>(BrokerProcesses.names(brokers));
    brokers.forEach(broker -> names.addAll(ClientProcess.hostsOf(RoundTraffic.callersOf(broker))));
    names.addAll(clientZone.hosts());
    return names;
  }
}
