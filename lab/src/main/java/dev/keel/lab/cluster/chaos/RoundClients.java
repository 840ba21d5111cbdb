package dev.keel.lab.cluster.chaos;

import dev.keel.lab.benchmark.keel.LabTls;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.cluster.chaos.http.RoundRobinHttpClient;
import dev.keel.lab.cluster.traffic.ClientProcess;
import dev.keel.lab.cluster.traffic.ClientRole;
import dev.keel.lab.cluster.traffic.HostClients;
import dev.keel.lab.cluster.traffic.Traffic;
import dev.keel.lab.cluster.traffic.TrafficMix;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Loop;
import dev.keel.runtime.real.HostObserver;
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
final class RoundClients implements AutoCloseable {

  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(15);

  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
  private final RealHost host;
  private final Loop loop;
  private final HttpClient http;
  private final List<HostClients> hostClients = new ArrayList<>();
  private final ChaosCluster chaosCluster;
  private final HistoryRecorder recorder;
  private final ClusterWaiter waiter;
  private final List<String> groups;
  private final Traffic traffic;

  RoundClients(
      ChaosCluster chaosCluster, TrafficMix mix, HistoryRecorder recorder, ClusterWaiter waiter) {
    this.host = new RealHost("clients", fatal::complete, HostObserver.NONE, chaosCluster.trust());
    this.loop = host.newLoop("loop");
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(2));
    LabTls tls = chaosCluster.tls();
    this.http = (tls == null ? builder : builder.sslContext(tls.trustForHttp())).build();
    this.chaosCluster = chaosCluster;
    this.recorder = recorder;
    this.waiter = waiter;
    this.groups = mix.groups();
    this.traffic = new Traffic(mix, clientProcess("office", ClientZone.OPEN));
  }

  void createTopics() {
    await("the topics were made", traffic::createTopics);
  }

  /** Sets a new client process to work. */
  void startClients(String name, ClientZone clientZone, ClientRole... roles) {
    hostClients.add(
        onLoop(() -> traffic.startClients(clientProcess(name, clientZone), List.of(roles))));
  }

  RoundRobinHttpClient callerOf(List<Address> brokers) {
    return new RoundRobinHttpClient(http, chaosCluster.tls() == null ? "http" : "https", brokers);
  }

  void startOperator() {
    traffic.begin();
  }

  List<AppRecord> writeEachKey() {
    return onLoop(traffic::sweep).events();
  }

  /**
   * While members come and go, a probe's commit or an unknown one may cover a record that nobody
   * then counts as billed. So more are sent now and then, and any one whole sweep will do, so long
   * as every one was acknowledged.
   */
  void awaitProgress() {
    awaitBilled(traffic::sweep);
  }

  /** Before any fault. Members are slow on purpose, for longer than one topic keeps its records. */
  void awaitTraffic() {
    awaitBilled(traffic::sweepForSlowMembers);
  }

  private void awaitBilled(Supplier<Traffic.Sweep> next) {
    List<Traffic.Sweep> sweeps = new ArrayList<>();
    long startNanos = System.nanoTime();
    waiter.until(
        "the groups had billed a new record of each key",
        () ->
            onLoop(
                () -> {
                  if (System.nanoTime() - startNanos >= sweeps.size() * BETWEEN_SWEEPS.toNanos()) {
                    sweeps.add(next.get());
                  }
                  return sweeps.stream().allMatch(sweep -> sweep.acknowledged().getAsBoolean())
                      && sweeps.stream().anyMatch(Traffic.Sweep::getAsBoolean);
                }));
  }

  /**
   * Ends all writing with a last record of each key, which it gives. Everyone must get that far.
   */
  List<AppRecord> finish() {
    await("the operator was done", traffic::calm);
    await(
        "every record had its answer",
        () -> () -> hostClients.stream().allMatch(HostClients::isIdle));
    recorder.faults().healed(groups);
    Traffic.Sweep last = onLoop(traffic::drain);
    await("the groups had billed a last record of each key", () -> last);
    await(
        "the readers got to the end",
        () -> () -> hostClients.stream().allMatch(HostClients::hasReadAll));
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

  private ClientProcess clientProcess(String name, ClientZone clientZone) {
    RemappedNetwork network =
        new RemappedNetwork(host.network(), broker -> chaosCluster.addressFor(clientZone, broker));
    return new ClientProcess(name, loop, network, chaosCluster.brokers(), null, recorder);
  }

  private void await(String what, Supplier<BooleanSupplier> step) {
    BooleanSupplier done = onLoop(step);
    waiter.until(what, () -> onLoop(done::getAsBoolean));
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
