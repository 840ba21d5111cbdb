package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.Machine;
import dev.keel.simulator.Transmission;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Paths that are cut, lossy or slow, and frames that come late or twice. */
final class SimNetworkFaults {
  private record Route(Machine from, Machine to) {}

  private final FaultContext context;
  private final World world;
  private final ActiveFaults activeFaults;
  private final RandomChoices random;

  /** How many faults in force cut each route. */
  private final Map<Route, Integer> cuts = new HashMap<>();

  /** The partitions in force, with the routes that each cuts. */
  private final Map<SimPartition, List<Route>> partitions = new LinkedHashMap<>();

  private final Set<SimBroker> removed = new HashSet<>();

  SimNetworkFaults(FaultContext context) {
    this.context = context;
    this.world = context.world();
    this.activeFaults = context.activeFaults();
    this.random = context.random();
  }

  /** Cuts off {@code size} brokers. */
  void partition(Machine victim, int size) {
    List<Machine> brokers =
        concat(random.some(size - 1, context.brokersOtherThan(victim)), List.of(victim));
    cutOff(brokers, false).endSometime();
  }

  /** Unless all clients stay with these brokers, each is kept to one side or reaches both. */
  ActiveFaults.ActiveFault cutOff(List<Machine> brokers, boolean withAllClients) {
    List<Machine> near = new ArrayList<>(brokers);
    List<Machine> far = new ArrayList<>(context.brokerMachines());
    far.removeAll(near);
    for (Machine site : context.clientHosts().machines()) {
      if (withAllClients) {
        near.add(site);
      } else if (random.oneIn(2)) {
        (random.oneIn(2) ? near : far).add(site);
      }
    }
    ActiveFaults.ActiveFault activeFault =
        activeFaults.begin(FaultEffect.CUT_OFF, near, "partition between " + far + " and");
    List<Route> routes = new ArrayList<>(cutBothWays(near, far));
    var partition = new SimPartition(context, near, far, removed::contains);
    partitions.put(partition, routes);
    context
        .runLog()
        .count(
            FaultCase.REMOVAL_DURING_PARTITION,
            context.brokers().stream().anyMatch(removed::contains) ? 1 : 0);
    return activeFault
        .undoneBy(partition::end)
        .undoneBy(() -> partitions.remove(partition))
        .undoneBy(() -> heal(routes));
  }

  /** Puts a new broker on one side of each partition. */
  void placeNewcomer(Machine newcomer) {
    context.runLog().count(FaultCase.BROKER_ADDED_DURING_PARTITION, partitions.size());
    partitions.forEach(
        (partition, routes) ->
            routes.addAll(cutBothWays(List.of(newcomer), partition.place(newcomer))));
  }

  /** From now on this broker may be off the roster, though it runs. */
  void noteRemoval(SimBroker broker) {
    context.runLog().count(FaultCase.REMOVAL_DURING_PARTITION, partitions.size());
    removed.add(broker);
    partitions.keySet().forEach(SimPartition::recount);
  }

  /** Whether its path to or from at least half of the other brokers is cut. */
  boolean isCutFromHalf(Machine broker) {
    List<Machine> others = context.brokersOtherThan(broker);
    long cut =
        others.stream()
            .filter(
                other ->
                    cuts.getOrDefault(new Route(broker, other), 0) > 0
                        || cuts.getOrDefault(new Route(other, broker), 0) > 0)
            .count();
    return 2 * cut >= others.size();
  }

  void partitionOneWay(Machine victim) {
    List<Machine> one = List.of(victim);
    List<Machine> others = context.brokersOtherThan(victim);
    boolean deaf = random.oneIn(2);
    cutRoutes(one, deaf ? "deaf" : "dumb", deaf ? between(others, one) : between(one, others));
  }

  void cutPair(Machine a, Machine b) {
    boolean oneWay = random.oneIn(3);
    cutRoutes(
        List.of(a, b),
        oneWay ? "cut one way" : "cut",
        oneWay ? List.of(new Route(a, b)) : List.of(new Route(a, b), new Route(b, a)));
  }

  void partitionPartially() {
    List<Machine> all = context.brokerMachines();
    int odds = random.from(2, 6);
    List<Route> routes = between(all, all).stream().filter(route -> random.oneIn(odds)).toList();
    cutRoutes(
        all,
        "cuts " + routes.stream().map(route -> route.from() + ">" + route.to()).toList() + " among",
        routes);
  }

  void breakConnections(Machine a, Machine b) {
    ActiveFaults.ActiveFault activeFault =
        activeFaults.begin(FaultEffect.HINDERED, List.of(a, b), "broken connections");
    world.breakConnections(a, b);
    activeFault.end();
  }

  void losePackets(Machine victim) {
    double share = random.scale(1, 30) / 100.0;
    List<Machine> others = everyoneBut(victim);
    Consumer<Double> lose =
        lost ->
            others.forEach(
                other -> {
                  world.losePackets(victim, other, lost);
                  world.losePackets(other, victim, lost);
                });
    lingering(
        victim,
        "loses " + share + " of packets",
        World.MAX_RETRANSMISSION_DELAY,
        () -> lose.accept(0.0));
    lose.accept(share);
  }

  void slowDown(Machine victim) {
    Duration most = random.millis(2, 400);
    List<Machine> others = everyoneBut(victim);
    lingering(
        victim,
        "frames take " + most,
        most,
        () -> others.forEach(other -> world.restoreLatency(victim, other)));
    others.forEach(other -> world.setLatency(victim, other, Duration.ZERO, most));
  }

  void holdFrames(Machine victim) {
    int odds = random.scale(3, 100);
    Runnable stop =
        listenTo(
            victim,
            seen -> {
              if (random.oneIn(odds)) {
                seen.sent().hold(random.millis(2, 2_000));
              }
            });
    lingering(victim, "holds one frame in " + odds, Duration.ofSeconds(2), stop);
  }

  void holdFramesAt(FaultTrigger trigger) {
    Runnable stop =
        context
            .messageObserver()
            .listen(
                seen -> {
                  if (trigger.isAt(seen)) {
                    seen.sent().hold(random.millis(20, 1_000));
                  }
                });
    activeFaults
        .begin(FaultEffect.HINDERED, context.brokerMachines(), "late at " + trigger)
        .undoneBy(stop)
        .lingering(Duration.ofSeconds(1))
        .endAfter(random.millis(2_000, 20_000));
  }

  /**
   * Every request must be safe to send again. Only those that were ok are repeated: the history
   * would have no word for what any other then did.
   */
  void repeatRequests(Machine victim) {
    Runnable stop =
        listenTo(
            victim,
            seen -> {
              Transmission call = seen.call();
              boolean isRare =
                  seen.concerns(GroupRequest.Join.class) || seen.concerns(GroupRequest.Leave.class);
              if (call != null && (isRare || random.oneIn(3))) {
                world.after(random.millis(1, 5_000), call::repeat);
                countRepeat(seen.subject());
              }
            });
    lingering(victim, "repeats requests", Duration.ofSeconds(5), stop);
  }

  private void countRepeat(Object request) {
    if (request instanceof GroupRequest.Join) {
      context.runLog().count(FaultCase.JOIN_REPEATED);
    } else if (request instanceof GroupRequest.Leave) {
      context.runLog().count(FaultCase.LEAVE_REPEATED);
    } else if (request instanceof TopicRequest.Split
        || request instanceof TopicRequest.Merge
        || request instanceof TopicRequest.AlterTopic) {
      context.runLog().count(FaultCase.TOPIC_CHANGE_REPEATED);
    }
  }

  private void lingering(Machine victim, String what, Duration aftermath, Runnable stop) {
    Duration duration = random.millis(500, 8_000);
    activeFaults
        .begin(FaultEffect.HINDERED, victim, what)
        .undoneBy(stop)
        .lingering(aftermath)
        .endAfter(duration);
  }

  private Runnable listenTo(Machine victim, Consumer<ObservedMessage> listener) {
    return context
        .messageObserver()
        .listen(
            seen -> {
              if (seen.sent().from().equals(victim.name())
                  != seen.sent().to().equals(victim.name())) {
                listener.accept(seen);
              }
            });
  }

  private List<Machine> everyoneBut(Machine victim) {
    return concat(context.brokersOtherThan(victim), context.clientHosts().machines());
  }

  private void cutRoutes(List<Machine> victims, String what, List<Route> routes) {
    activeFaults
        .begin(FaultEffect.HINDERED, victims, what)
        .undoneBy(() -> heal(routes))
        .endSometime();
    routes.forEach(this::cut);
  }

  private List<Route> cutBothWays(List<Machine> near, List<Machine> far) {
    List<Route> routes = concat(between(near, far), between(far, near));
    routes.forEach(this::cut);
    return routes;
  }

  private void cut(Route route) {
    cuts.merge(route, 1, Integer::sum);
    world.cut(route.from(), route.to());
  }

  private void heal(List<Route> routes) {
    for (Route route : routes) {
      if (cuts.merge(route, -1, Integer::sum) == 0) {
        world.restorePath(route.from(), route.to());
      }
    }
  }

  private static List<Route> between(List<Machine> senders, List<Machine> receivers) {
    return senders.stream()
        .flatMap(
            from ->
                receivers.stream().filter(to -> !to.equals(from)).map(to -> new Route(from, to)))
        .toList();
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
