package dev.keel.lab.chaos;

import dev.keel.lab.bench.fleet.Fleet;
import dev.keel.lab.bench.fleet.Machine;
import dev.keel.lab.bench.fleet.Namespaces;
import dev.keel.lab.bench.keel.KeelContender;
import dev.keel.lab.bench.system.Operator;
import dev.keel.lab.traffic.Dice;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Brokers that are started on this machine, and harmed by a {@link Nemesis}. */
final class HomeGround implements Ground {
  /**
   * So that damage that nobody reads, and a broker that stays away, are dealt with within a round.
   */
  private static final String[] HASTE = {
    "--scrub-rate", String.valueOf(DiskFaults.SCRUB_MIB_PER_SECOND), "--lost-after", "10s"
  };

  private static final long LONGEST_LOG_BYTES = 64 << 20;

  private final Fleet fleet;
  private final boolean cuttable;
  private final boolean eachOnce;
  private final Nemesis nemesis;

  private HomeGround(Fleet fleet, Plan plan, List<Mishap> mishaps, Consumer<String> narrator) {
    this.fleet = fleet;
    this.cuttable = Mishap.needCuts(mishaps);
    this.eachOnce = plan.eachOnce();
    this.nemesis =
        new Nemesis(fleet, mishaps, new Dice(new SplittableRandom(plan.seed())), narrator);
  }

  static HomeGround start(Plan plan, Path directory, Consumer<String> narrator) {
    List<Mishap> mishaps = possible(plan.mishaps(), narrator);
    if (mishaps.isEmpty()) {
      throw new IllegalStateException("None of those faults can be done on this machine.");
    }
    KeelContender keel = new KeelContender(plan.home(), HASTE);
    Fleet fleet = Fleet.start(keel, plan.brokers(), Mishap.needCuts(mishaps), directory);
    try (Operator operator = keel.operate(fleet.addresses())) {
      operator.awaitCluster();
    } catch (RuntimeException e) {
      fleet.close();
      throw e;
    }
    return new HomeGround(fleet, plan, mishaps, narrator);
  }

  @Override
  public List<Address> brokers() {
    return fleet.addresses().stream().map(Address::parse).toList();
  }

  @Override
  public Address door(Quarter quarter, Address broker) {
    return cuttable
        ? new Address(fleet.namespaces().door(broker.host(), quarter.door()), broker.port())
        : broker;
  }

  @Override
  public List<String> exits() {
    return fleet.unexpectedExits();
  }

  @Override
  public void suffer(Duration length, Scene scene) {
    fleet.machines().stream().map(Machine::log).forEach(HomeGround::emptyIfLong);
    scene.log().serving(Processes.names(IntStream.range(0, brokers().size()).boxed().toList()));
    nemesis.strikeFor(length, eachOnce, scene);
  }

  @Override
  public Map<Mishap, Integer> faults() {
    return nemesis.done();
  }

  @Override
  public void freeze() {
    fleet.machines().forEach(machine -> machine.life().kill());
  }

  @Override
  public void close() {
    fleet.close();
  }

  private static List<Mishap> possible(List<Mishap> wanted, Consumer<String> narrator) {
    Optional<String> obstacle = Mishap.needCuts(wanted) ? Namespaces.obstacle() : Optional.empty();
    obstacle.ifPresent(why -> narrator.accept("Going without partitions. " + why));
    return wanted.stream()
        .filter(mishap -> obstacle.isEmpty() || mishap.part() != Mishap.Part.NETWORK)
        .toList();
  }

  private static void emptyIfLong(Path log) {
    try {
      if (Files.size(log) > LONGEST_LOG_BYTES) {
        Files.writeString(log, "");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
