package dev.keel.lab.chaos;

import dev.keel.lab.chaos.http.Caller;
import dev.keel.lab.chaos.http.HttpCourier;
import dev.keel.lab.chaos.http.HttpMemberCalls;
import dev.keel.lab.recording.Recorder;
import dev.keel.lab.traffic.Mix;
import dev.keel.lab.traffic.Role;
import dev.keel.lab.traffic.Shift;
import dev.keel.lab.traffic.Station;
import dev.keel.lab.traffic.Traffic;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Loop;
import dev.keel.runtime.real.RealHost;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One round's recorded clients. They share a thread, as they would in a simulation. */
final class Clients implements AutoCloseable {
  private static final Duration PATIENT = Duration.ofSeconds(20);

  /** So short that any fault leaves records in doubt. */
  private static final Duration HASTY = Duration.ofMillis(50);

  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
  private final RealHost host = new RealHost("clients", fatal::complete);
  private final Loop loop = host.newLoop("loop");
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(2))
          .build();
  private final List<Shift> shifts = new ArrayList<>();
  private final Ground ground;
  private final Recorder recorder;
  private final Patience patience;
  private final Traffic traffic;

  Clients(Ground ground, Mix mix, Recorder recorder, Patience patience) {
    this.ground = ground;
    this.recorder = recorder;
    this.patience = patience;
    this.traffic = new Traffic(mix, station("office", Quarter.OPEN));
  }

  /** The station whose HTTP requests all go to one broker, and which is therefore on its side. */
  static String callersOf(int broker) {
    return "callers-" + broker;
  }

  /** Each of two groups has members in every quarter, and one that calls over HTTP. */
  void begin() {
    await("the topics were made", traffic::createTopics);
    List<Address> brokers = ground.brokers();
    for (Quarter quarter : Quarter.values()) {
      int group = quarter.door() % 2;
      staff(
          quarter.station(),
          quarter,
          new Role.Feeding(PATIENT),
          new Role.Feeding(HASTY),
          new Role.Billing(group),
          new Role.BillingByToken(1 - group),
          new Role.Browsing());
    }
    for (int broker = 0; broker < brokers.size(); broker++) {
      Caller one = new Caller(http, List.of(brokers.get(broker)));
      staff(callersOf(broker), Quarter.OPEN, new Role.Posting(new HttpCourier(one), false));
    }
    Caller any = new Caller(http, brokers);
    staff(
        "callers",
        Quarter.OPEN,
        new Role.Posting(new HttpCourier(any), true),
        new Role.Posting(new HttpCourier(any), true),
        new Role.BillingThrough(0, new HttpMemberCalls(any)),
        new Role.BillingThrough(1, new HttpMemberCalls(any)));
    traffic.begin();
  }

  /** Ends all writing. */
  void calm() {
    await("the operator was done", traffic::calm);
    await("every record had its answer", () -> () -> shifts.stream().allMatch(Shift::isIdle));
  }

  /** Has everyone get to the end, and audits. */
  void finish() {
    await("the groups had billed a last record of each key", traffic::drain);
    await("the readers got to the end", () -> () -> shifts.stream().allMatch(Shift::hasReadAll));
    await("the audit was done", traffic::audit);
  }

  @Override
  public void close() {
    http.shutdownNow();
    host.close();
  }

  private void staff(String name, Quarter quarter, Role... roles) {
    shifts.add(onLoop(() -> traffic.staff(station(name, quarter), List.of(roles))));
  }

  private Station station(String name, Quarter quarter) {
    Detour network = new Detour(host.network(), broker -> ground.door(quarter, broker));
    return new Station(name, loop, network, ground.brokers(), recorder);
  }

  private void await(String what, Supplier<BooleanSupplier> step) {
    BooleanSupplier done = onLoop(step);
    patience.until(what, () -> onLoop(done::getAsBoolean));
  }

  private <T> T onLoop(Supplier<T> work) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(work, loop::execute);
    CompletableFuture.anyOf(result, fatal).join();
    if (fatal.isDone()) {
      throw new CompletionException("The clients have stopped because of a bug.", fatal.join());
    }
    return result.join();
  }
}
