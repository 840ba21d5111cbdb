package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.simulator.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Faults in several steps, which chance alone would seldom put in the right order. */
record CompoundFaults(
    FaultContext context,
    SimCrashFaults simCrashFaults,
    SimNetworkFaults network,
    SimDiskFaults disks,
    SimRestores restores,
    DiskDamageLimit diskDamageLimit) {
  private static final Duration LONGEST = Duration.ofSeconds(2);

  /**
   * Slows the disks of a bare majority, cuts all power as soon as a client is told that something
   * is safe, and has that majority carry on alone. Whatever was promised before it was flushed is
   * gone.
   */
  void cutPowerAndStartStalestFirst() {
    RandomChoices random = context.random();
    List<SimBroker> laggards = random.some(context.brokers().size() / 2 + 1, context.brokers());
    ActiveFaults.ActiveFault slow = slowDown(laggards);
    context.clientHosts().burst();
    if (random.oneIn(2)) {
      context.world().after(random.millis(5, 50), this::makeClientsResend);
    }
    Class<?> promise = random.oneIn(3) ? GroupRequest.Commit.class : DataRequest.Produce.class;
    Runnable blackOut =
        () -> context.world().after(random.micros(30, 2_000), () -> blackOut(slow, laggards));
    context
        .world()
        .after(
            random.millis(1, 100),
            () ->
                context.onMessage(
                    seen -> seen.answers(promise),
                    LONGEST,
                    seen -> seen.sent().onArrival(blackOut)));
  }

  /**
   * Lets a writer alone flush some records, so that its copy is the longest, and wipes it when the
   * others come for them. An end that was committed before then lies beyond every copy.
   */
  void wipeSoleCopy() {
    context.onMessage(
        seen -> seen.asks(DataRequest.Produce.class), LONGEST, seen -> strand(seen.sent().to()));
    context.clientHosts().burst();
  }

  /**
   * Lets a writer and one follower alone acknowledge records. One of the two then loses the end of
   * its journal, and starts again beside brokers that never had those records or its last mark.
   */
  void loseJournalTail() {
    harmOneOfTwoCopies(victim -> () -> disks.loseJournalTail(victim));
  }

  /** The same, with a snapshot from before those records, which shows no damage. */
  void rollBackOneOfTwoCopies() {
    harmOneOfTwoCopies(
        victim -> {
          SimRestores.Snapshot snapshot = restores.takeSnapshot(victim);
          return () -> restores.restore(snapshot);
        });
  }

  /** {@code prepare} is called before the records are acknowledged, and gives the harm. */
  private void harmOneOfTwoCopies(Function<SimBroker, Runnable> prepare) {
    context.onMessage(
        seen -> seen.asks(DataRequest.Replicate.class),
        LONGEST,
        seen -> acknowledgeOnPair(seen.sent().from(), seen.sent().to(), prepare));
    context.clientHosts().burst();
  }

  private void acknowledgeOnPair(
      String writer, String follower, Function<SimBroker, Runnable> prepare) {
    List<SimBroker> pair =
        Stream.of(writer, follower).flatMap(name -> context.brokerNamed(name).stream()).toList();
    if (pair.size() < 2 || context.activeFaults().areOver()) {
      return;
    }
    List<SimBroker> others =
        context.brokers().stream().filter(broker -> !pair.contains(broker)).toList();
    ActiveFaults.ActiveFault slow = slowDown(others);
    List<SimBroker> victimFirst = context.random().some(2, pair);
    Runnable harm = prepare.apply(victimFirst.getFirst());
    Runnable strike = () -> strikeOne(slow, harm, victimFirst.getLast(), others);
    context.onMessage(
        seen -> seen.answers(DataRequest.Produce.class) && seen.sent().from().equals(writer),
        LONGEST,
        seen -> context.world().after(context.random().millis(1, 50), strike));
  }

  private void strikeOne(
      ActiveFaults.ActiveFault slow, Runnable harm, SimBroker partner, List<SimBroker> others) {
    if (slow.isInForce() && diskDamageLimit.isRepaired()) {
      slow.end();
      others.forEach(broker -> simCrashFaults.cutPower(broker, context.random().millis(5, 300)));
      simCrashFaults.cutPower(partner, context.random().millis(3_000, 6_000));
      harm.run();
    }
  }

  /** The two could go on acknowledging records, were it not for the rule of the minority. */
  void isolateWriterAndFollower() {
    context.onMessage(
        seen -> seen.asks(DataRequest.Replicate.class),
        LONGEST,
        seen ->
            context
                .world()
                .after(
                    Duration.ZERO, () -> isolateWithClients(seen.sent().from(), seen.sent().to())));
    context.clientHosts().burst();
  }

  private void isolateWithClients(String writer, String follower) {
    List<Machine> pair =
        Stream.of(writer, follower)
            .flatMap(name -> context.brokerNamed(name).stream())
            .map(SimBroker::machine)
            .toList();
    if (pair.size() == 2 && context.brokers().size() > 4 && !context.activeFaults().areOver()) {
      network.cutOff(pair, true).endAfter(context.random().millis(6_000, 10_000));
    }
  }

  private void strand(String writer) {
    List<SimBroker> others =
        context.brokers().stream().filter(broker -> !broker.toString().equals(writer)).toList();
    ActiveFaults.ActiveFault slow = slowDown(others);
    context
        .world()
        .after(
            context.random().millis(20, 80),
            () -> {
              if (slow.isInForce() && !context.activeFaults().areOver()) {
                slow.end();
                others.forEach(
                    broker -> simCrashFaults.cutPower(broker, context.random().millis(5, 300)));
                disks.wipeNextSource();
              }
            });
  }

  private ActiveFaults.ActiveFault slowDown(List<SimBroker> brokers) {
    List<Machine> machines = brokers.stream().map(SimBroker::machine).toList();
    ActiveFaults.ActiveFault slow =
        context
            .activeFaults()
            .begin(FaultEffect.HINDERED, machines, "slow flushes")
            .undoneBy(
                () -> machines.forEach(machine -> machine.drive().slowFlushesBy(Duration.ZERO)));
    slow.endAfter(LONGEST);
    machines.forEach(machine -> machine.drive().slowFlushesBy(context.random().millis(100, 500)));
    return slow;
  }

  private void makeClientsResend() {
    for (Machine site : context.clientHosts().machines()) {
      context.brokerMachines().forEach(broker -> network.breakConnections(broker, site));
    }
  }

  private void blackOut(ActiveFaults.ActiveFault slow, List<SimBroker> laggards) {
    if (slow.isInForce()) {
      slow.end();
      for (SimBroker broker : context.brokers()) {
        simCrashFaults.cutPower(
            broker,
            laggards.contains(broker)
                ? context.random().millis(5, 300)
                : context.random().millis(1_500, 3_000));
      }
    }
  }
}
