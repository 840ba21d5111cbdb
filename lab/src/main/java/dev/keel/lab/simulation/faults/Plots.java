package dev.keel.lab.simulation.faults;

import dev.keel.lab.history.Harm;
import dev.keel.lab.sim.SimBroker;
import dev.keel.lab.traffic.Dice;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.simulator.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Faults in several steps, which chance alone would seldom put in the right order. */
record Plots(Arena arena, Outages outages, NetworkFaults network, DiskFaults disks, Truce truce) {
  private static final Duration LONGEST = Duration.ofSeconds(2);

  /**
   * Slows the disks of a bare majority, cuts all power as soon as a client is told that something
   * is safe, and has that majority carry on alone. Whatever was promised before it was flushed is
   * gone.
   */
  void forgetOnMajority() {
    Dice dice = arena.dice();
    List<SimBroker> laggards = dice.some(arena.brokers().size() / 2 + 1, arena.brokers());
    Episodes.Episode slow = slowDown(laggards);
    arena.sites().burst();
    if (dice.oneIn(2)) {
      arena.world().after(dice.millis(5, 50), this::makeClientsResend);
    }
    Class<?> promise = dice.oneIn(3) ? GroupRequest.Commit.class : DataRequest.Produce.class;
    Runnable blackOut =
        () -> arena.world().after(dice.micros(30, 2_000), () -> blackOut(slow, laggards));
    arena
        .world()
        .after(
            dice.millis(1, 100),
            () ->
                arena.ambush(
                    seen -> seen.answers(promise),
                    LONGEST,
                    seen -> seen.sent().onArrival(blackOut)));
  }

  /**
   * Lets a writer alone flush some records, so that its copy is the longest, and wipes it when the
   * others come for them. An end that was committed before then lies beyond every copy.
   */
  void wipeSoleCopy() {
    arena.ambush(
        seen -> seen.asks(DataRequest.Produce.class), LONGEST, seen -> strand(seen.sent().to()));
    arena.sites().burst();
  }

  /**
   * Lets a writer and one follower alone acknowledge records. One of the two then loses the end of
   * its journal, and starts again beside brokers that never had those records or its last mark.
   */
  void loseJournalTail() {
    arena.ambush(
        seen -> seen.asks(DataRequest.Replicate.class),
        LONGEST,
        seen -> acknowledgeOnPair(seen.sent().from(), seen.sent().to()));
    arena.sites().burst();
  }

  private void acknowledgeOnPair(String writer, String follower) {
    List<SimBroker> pair =
        Stream.of(writer, follower).flatMap(name -> arena.brokerNamed(name).stream()).toList();
    if (pair.size() < 2 || truce.isCalled() || arena.episodes().areOver()) {
      return;
    }
    List<SimBroker> others =
        arena.brokers().stream().filter(broker -> !pair.contains(broker)).toList();
    Episodes.Episode slow = slowDown(others);
    List<SimBroker> victimFirst = arena.dice().some(2, pair);
    Runnable strike =
        () -> loseTailOfOne(slow, victimFirst.getFirst(), victimFirst.getLast(), others);
    arena.ambush(
        seen -> seen.answers(DataRequest.Produce.class) && seen.sent().from().equals(writer),
        LONGEST,
        seen -> arena.world().after(arena.dice().millis(1, 50), strike));
  }

  private void loseTailOfOne(
      Episodes.Episode slow, SimBroker victim, SimBroker partner, List<SimBroker> others) {
    if (slow.isInForce() && disks.mayLoseJournalTail(victim)) {
      slow.end();
      others.forEach(broker -> outages.cutPower(broker, arena.dice().millis(5, 300)));
      outages.cutPower(partner, arena.dice().millis(3_000, 6_000));
      disks.loseJournalTail(victim);
    }
  }

  /** The two could go on acknowledging records, were it not for the rule of the minority. */
  void maroonReplicas() {
    arena.ambush(
        seen -> seen.asks(DataRequest.Replicate.class),
        LONGEST,
        seen ->
            arena.world().after(Duration.ZERO, () -> maroon(seen.sent().from(), seen.sent().to())));
    arena.sites().burst();
  }

  private void maroon(String writer, String follower) {
    List<Machine> pair =
        Stream.of(writer, follower)
            .flatMap(name -> arena.brokerNamed(name).stream())
            .map(SimBroker::machine)
            .toList();
    if (pair.size() == 2
        && arena.brokers().size() > 4
        && !truce.isCalled()
        && !arena.episodes().areOver()) {
      network.cutOff(pair, true).endAfter(arena.dice().millis(6_000, 10_000));
    }
  }

  private void strand(String writer) {
    if (truce.isCalled()) {
      return;
    }
    List<SimBroker> others =
        arena.brokers().stream().filter(broker -> !broker.toString().equals(writer)).toList();
    Episodes.Episode slow = slowDown(others);
    arena
        .world()
        .after(
            arena.dice().millis(20, 80),
            () -> {
              if (slow.isInForce() && !arena.episodes().areOver()) {
                slow.end();
                others.forEach(broker -> outages.cutPower(broker, arena.dice().millis(5, 300)));
                disks.wipeNextSource();
              }
            });
  }

  private Episodes.Episode slowDown(List<SimBroker> brokers) {
    List<Machine> machines = brokers.stream().map(SimBroker::machine).toList();
    Episodes.Episode slow =
        arena
            .episodes()
            .begin(Harm.HINDERED, machines, "slow flushes")
            .undoneBy(
                () -> machines.forEach(machine -> machine.drive().slowFlushesBy(Duration.ZERO)));
    slow.endAfter(LONGEST);
    machines.forEach(machine -> machine.drive().slowFlushesBy(arena.dice().millis(100, 500)));
    return slow;
  }

  private void makeClientsResend() {
    for (Machine site : arena.sites().machines()) {
      arena.brokerMachines().forEach(broker -> network.breakConnections(broker, site));
    }
  }

  private void blackOut(Episodes.Episode slow, List<SimBroker> laggards) {
    if (slow.isInForce()) {
      slow.end();
      for (SimBroker broker : arena.brokers()) {
        outages.cutPower(
            broker,
            laggards.contains(broker)
                ? arena.dice().millis(5, 300)
                : arena.dice().millis(1_500, 3_000));
      }
    }
  }
}
