package dev.keel.lab.chaos;

import dev.keel.lab.chaos.http.Caller;
import dev.keel.lab.history.Event;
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

  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(15);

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
  private final List<String> groups;
  private final Traffic traffic;

  Clients(Ground ground, Mix mix, Recorder recorder, Patience patience) {
    this.ground = ground;
    this.recorder = recorder;
    this.patience = patience;
    this.groups = mix.groups();
    this.traffic = new Traffic(mix, station("office", Quarter.OPEN));
  }

  void createTopics() {
    await("the topics were made", traffic::createTopics);
  }

  /** Sets a new client process to work. */
  void staff(String name, Quarter quarter, Role... roles) {
    shifts.add(onLoop(() -> traffic.staff(station(name, quarter), List.of(roles))));
  }

  Caller callerOf(List<Address> brokers) {
    return new Caller(http, brokers);
  }

  void startOperator() {
    traffic.begin();
  }

  List<Event> writeEachKey() {
    return onLoop(traffic::sweep).events();
  }

  /**
   * While members come and go, a probe's commit or an unknown one may cover a record that nobody
   * then counts as billed. So more are sent now and then, and any one whole sweep will do, so long
   * as every one was acknowledged.
   */
  void awaitProgress() {
    List<Traffic.Sweep> sweeps = new ArrayList<>();
    long startNanos = System.nanoTime();
    patience.until(
        "the groups had billed a new record of each key",
        () ->
            onLoop(
                () -> {
                  if (System.nanoTime() - startNanos >= sweeps.size() * BETWEEN_SWEEPS.toNanos()) {
                    sweeps.add(traffic.sweep());
                  }
                  return sweeps.stream().allMatch(sweep -> sweep.acknowledged().getAsBoolean())
                      && sweeps.stream().anyMatch(Traffic.Sweep::getAsBoolean);
                }));
  }

  /**
   * Ends all writing with a last record of each key, which it gives. Everyone must get that far.
   */
  List<Event> finish() {
    await("the operator was done", traffic::calm);
    await("every record had its answer", () -> () -> shifts.stream().allMatch(Shift::isIdle));
    recorder.faults().healed(groups);
    Traffic.Sweep last = onLoop(traffic::drain);
    await("the groups had billed a last record of each key", () -> last);
    await("the readers got to the end", () -> () -> shifts.stream().allMatch(Shift::hasReadAll));
    return last.events();
  }

  /** Reads every topic, and concludes the history: no later call is recorded. */
  void audit() {
    await("the audit was done", traffic::audit);
  }

  @Override
  public void close() {
    http.shutdownNow();
    host.close();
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
