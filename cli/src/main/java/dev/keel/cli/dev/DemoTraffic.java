package dev.keel.cli.dev;

import dev.keel.client.KeelClient;
import dev.keel.client.Producer;
import dev.keel.client.RecordHandler;
import dev.keel.client.SubscribeOptions;
import dev.keel.common.Done;
import dev.keel.common.TopicSettings;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The producers and consumer groups of {@code keel dev --demo}. The rate of {@code
 * vessel-positions} rises and falls in a cycle, so that its ranges split and merge. One group is
 * too slow at times, so that it lags.
 */
final class DemoTraffic {
  static final String POSITIONS = "vessel-positions";
  private static final String PORT_CALLS = "port-calls";
  private static final String ENGINES = "engine-readings";

  private static final int VESSELS = 2_000;
  private static final Duration TICK = Duration.ofMillis(20);
  private static final double CYCLE_SECONDS = 180;
  private static final double QUIET_RATE = 120;
  private static final double PORT_CALL_RATE = 20;
  private static final double ENGINE_RATE = 400;

  /** A demo that is left running must not fill the disk. */
  private static final TopicSettings SETTINGS =
      TopicSettings.DEFAULT.withRetention(Duration.ofMinutes(15).toMillis(), 256 << 20);

  /**
   * Extra position reports for a while in each cycle. They come from vessels whose keys are close
   * in the key space, so that some ranges split further than others.
   *
   * @param place the middle of those keys, from 0 to 1, around which they have the standard
   *     deviation {@code spread}
   */
  private record Burst(
      double startSecond, double endSecond, double peakRate, double place, double spread) {
    double rateAt(double second) {
      double progress = (second - startSecond) / (endSecond - startSecond);
      return progress < 0 || progress > 1 ? 0 : peakRate * Math.sin(Math.PI * progress);
    }
  }

  private static final List<Burst> BURSTS =
      List.of(new Burst(0, 70, 8_000, 0.3, 0.14), new Burst(45, 115, 7_000, 0.78, 0.1));

  private final KeelClient client;
  private final Producer producer;
  private final RandomGenerator random = new Random(1);

  /** In the order of their keys' hashes. */
  private final List<DemoVessel> vessels =
      Stream.generate(() -> DemoVessel.random(random))
          .limit(VESSELS)
          .sorted(Comparator.comparingDouble(DemoVessel::placeInKeySpace))
          .toList();

  /** Creates the topics, unless an earlier demo has, and starts the groups. */
  DemoTraffic(KeelClient client) {
    this.client = client;
    this.producer = client.producer();
    List<String> existing = client.admin().listTopics().join();
    Map.of(POSITIONS, 1, PORT_CALLS, 4, ENGINES, 1)
        .forEach(
            (topic, ranges) -> {
              if (!existing.contains(topic)) {
                client.admin().createTopic(topic, SETTINGS.withMinRanges(ranges)).join();
              }
            });
    subscribe("live-map", List.of(POSITIONS), record -> {});
    subscribe("maintenance", List.of(ENGINES, PORT_CALLS), record -> {});
    // Its 16 handlers take about 5,000 records a second: less than a burst's peak, and more than
    // the mean.
    subscribe("arrival-forecast", List.of(POSITIONS), record -> Thread.sleep(3));
    for (int member = 0; member < 3; member++) {
      subscribe("port-fees", List.of(PORT_CALLS), record -> {});
    }
  }

  void publishUntil(CompletableFuture<Done> interrupt) {
    long startNanos = System.nanoTime();
    long publishedMillis = 0;
    while (!interrupt.isDone()) {
      LockSupport.parkNanos(TICK.toNanos());
      long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
      // A long pause of this process is not made up for.
      publishFor(Math.min(1, (elapsedMillis - publishedMillis) / 1e3), elapsedMillis);
      publishedMillis = elapsedMillis;
    }
  }

  private void subscribe(String group, List<String> topics, RecordHandler handler) {
    client.subscribe(group, topics, SubscribeOptions.DEFAULT.withSkipExpired(), handler);
  }

  private void publishFor(double seconds, long elapsedMillis) {
    Function<DemoVessel, String> position = vessel -> vessel.position(elapsedMillis);
    publish(POSITIONS, seconds * QUIET_RATE, random::nextDouble, position);
    for (Burst burst : BURSTS) {
      publish(
          POSITIONS,
          seconds * burst.rateAt(elapsedMillis / 1e3 % CYCLE_SECONDS),
          () -> random.nextGaussian(burst.place(), burst.spread()),
          position);
    }
    publish(
        ENGINES, seconds * ENGINE_RATE, random::nextDouble, vessel -> vessel.engineReading(random));
    publish(
        PORT_CALLS,
        seconds * PORT_CALL_RATE,
        random::nextDouble,
        vessel -> DemoVessel.portCall(random));
  }

  /** Failed records are dropped, so that the demo carries on while brokers are killed. */
  private void publish(
      String topic, double meanCount, DoubleSupplier place, Function<DemoVessel, String> value) {
    int count = (int) (meanCount + random.nextDouble());
    for (int i = 0; i < count && producer.hasRoom(); i++) {
      DemoVessel vessel =
          vessels.get(Math.floorMod((int) (place.getAsDouble() * VESSELS), VESSELS));
      var unused = producer.send(topic, vessel.mmsi(), value.apply(vessel));
    }
  }
}
