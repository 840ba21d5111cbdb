package dev.keel.lab.benchmark.resize;

import dev.keel.client.DrainProgress;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.lab.benchmark.fleet.FleetServer;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.keel.KeelSystem;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** What the operator does during a {@link ResizeRun}. Half of the fleet is running at first. */
final class ResizeSteps {
  private static final double LARGEST_SHARE = 1.5;
  private static final Duration TIME_TO_BALANCE = Duration.ofMinutes(2);
  private static final Duration TIME_TO_TAKE_TRAFFIC = Duration.ofSeconds(30);
  private static final Duration WINDOW = Duration.ofSeconds(10);
  private static final Duration DOWNTIME = Duration.ofSeconds(5);
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  private final ServerFleet fleet;
  private final ClusterAdmin admin;
  private final BrokerShares shares;
  private final Consumer<String> out;
  private final int founders;
  private final List<String> misses = new ArrayList<>();
  private long loadBeganNanos;
  private long stepBeganNanos;

  ResizeSteps(ServerFleet fleet, ClusterAdmin admin, HttpClient http, Consumer<String> out) {
    this.fleet = fleet;
    this.admin = admin;
    this.shares = new BrokerShares(admin, http, fleet.addresses());
    this.out = out;
    this.founders = fleet.addresses().size() / 2;
  }

  /** Returns once the load has begun. */
  void awaitLoad() throws Exception {
    await(() -> shares.recordsSoFar(0) > 0);
    loadBeganNanos = System.nanoTime();
  }

  Duration sinceLoadBegan() {
    return Duration.ofNanos(System.nanoTime() - loadBeganNanos);
  }

  /** Gives a sentence for each goal that was missed. */
  List<String> perform() throws Exception {
    grow();
    restartOne();
    begin("Doubling the vnodes.");
    report("There are %d vnodes.".formatted(admin.splitAllVnodes().join()));
    Thread.sleep(WINDOW);
    shrink();
    return misses;
  }

  private void grow() throws IOException, InterruptedException {
    begin("Starting " + founders + " more brokers.");
    newcomers().forEach(FleetServer::start);
    double traffic;
    double groups;
    do {
      traffic = BrokerShares.largestOverMean(shares.traffic(WINDOW));
      groups = BrokerShares.largestOverMean(shares.groups());
      report(
          "The busiest broker has %.2f times the mean traffic, and %.2f times the groups."
              .formatted(traffic, groups));
    } while (elapsed().plus(WINDOW).compareTo(TIME_TO_BALANCE) < 0);
    if (Math.max(traffic, groups) > LARGEST_SHARE) {
      misses.add(
          "Two minutes after growing, a broker had over " + LARGEST_SHARE + " times the mean.");
    }
  }

  /**
   * The time includes the start of its JVM and its catching up, which cannot be told apart from
   * outside.
   */
  private void restartOne() throws Exception {
    int index = founders - 1;
    FleetServer broker = fleet.machines().get(index);
    double led = shares.leaderships()[index];
    broker.serverProcess().terminate();
    await(() -> !broker.serverProcess().isAlive());
    Thread.sleep(DOWNTIME);
    begin("Starting " + KeelSystem.idOf(index) + " again, which was stopped.");
    broker.start();
    await(
        () ->
            admin
                .freshView()
                .thenApply(
                    view -> view.map().roster().stream().allMatch(each -> view.isFit(each.disk())))
                .join());
    report("It is up.");
    await(() -> shares.leaderships()[index] >= led);
    report("It leads %.0f vnodes again.".formatted(led));
    double[] traffic;
    do {
      traffic = shares.traffic(DOWNTIME);
      report(
          "It has %.2f times the mean traffic."
              .formatted(BrokerShares.overMean(traffic[index], traffic)));
    } while (BrokerShares.overMean(traffic[index], traffic) < 1 / LARGEST_SHARE
        && elapsed().compareTo(TIME_TO_TAKE_TRAFFIC) < 0);
  }

  private void shrink() throws Exception {
    begin("Removing " + founders + " brokers.");
    List<String> names =
        IntStream.range(founders, 2 * founders).mapToObj(KeelSystem::idOf).toList();
    names.forEach(name -> admin.drains().remove(name).join());
    for (String name : names) {
      await(() -> admin.drains().describe(name).join().state() == DrainProgress.State.ABSENT);
    }
    report("They are off the roster, and are killed.");
    newcomers().forEach(broker -> broker.serverProcess().kill());
    Thread.sleep(WINDOW);
  }

  private List<FleetServer> newcomers() {
    return fleet.machines().subList(founders, 2 * founders);
  }

  private void begin(String step) {
    stepBeganNanos = System.nanoTime();
    out.accept("Second " + sinceLoadBegan().toSeconds() + ". " + step);
  }

  private Duration elapsed() {
    return Duration.ofNanos(System.nanoTime() - stepBeganNanos);
  }

  private void report(String finding) {
    out.accept("%7.1f s  %s".formatted(elapsed().toMillis() / 1e3, finding));
  }

  /** The wait ends by an interrupt if the load ends first. */
  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(POLL_PERIOD);
    }
  }
}
