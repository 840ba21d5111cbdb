package dev.keel.lab.benchmark.age;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.client.Producer;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.common.TopicSettings;
import dev.keel.runtime.real.HostObserver;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures a whole broker of an {@link AgedCluster}, in a process of its own. It starts, takes over
 * as the vnode's leader, and serves a Tidewater broker's live load while retention expires the
 * older half of the vnode's segments.
 */
final class BrokerStage {
  /** {@code restartS} runs from the launch of the JVM until nothing is under-replicated. */
  record Figures(
      long heapMib, double restartS, TurnMeter.Turns turns, double expiryS, long refused) {}

  private static final Duration TICK = Duration.ofMillis(20);
  private static final Duration AROUND_EXPIRY = Duration.ofSeconds(5);

  private final AgedCluster cluster;
  private final InternalClient client;
  private final ClusterAdmin admin;
  private final SplittableRandom random = new SplittableRandom(1);
  private final AtomicLong refused = new AtomicLong();

  private BrokerStage(AgedCluster cluster, InternalClient client) {
    this.cluster = cluster;
    this.client = client;
    this.admin = client.clusterAdmin();
  }

  static Figures run(AgedCluster cluster) throws IOException {
    List<EmbeddedBroker> peers =
        IntStream.range(0, AgedCluster.BROKERS)
            .filter(index -> index != cluster.measured())
            .mapToObj(
                index ->
                    EmbeddedBroker.start(
                        index, cluster.addresses(), cluster.directoryOf(index), HostObserver.NONE))
            .toList();
    try (InternalClient client = InternalClient.connect(cluster.servers())) {
      return new BrokerStage(cluster, client).measure();
    } finally {
      peers.forEach(EmbeddedBroker::close);
    }
  }

  private Figures measure() throws IOException {
    AgeRun.await("two brokers served", admin::clusterStatus, ClusterStatus::isServing);
    Producer producer = client.producer();
    // The first records roll the segments that the snapshot left active.
    topics()
        .map(topic -> producer.send(topic, "ship-0", ""))
        .toList()
        .forEach(CompletableFuture::join);
    long launchedNanos = System.nanoTime();
    Process probe =
        AgeRun.launch(
            BrokerProbe.class,
            Integer.toString(cluster.measured()),
            cluster.servers(),
            cluster.directoryOf(cluster.measured()).toString());
    try (BufferedReader output = probe.inputReader();
        PrintWriter input = new PrintWriter(probe.outputWriter(), true);
        ScheduledExecutorService feed = Executors.newSingleThreadScheduledExecutor()) {
      AgeRun.await("the broker was back", admin::clusterStatus, AgedCluster::isWhole);
      double restartS = secondsSince(launchedNanos);
      var unused =
          feed.scheduleAtFixedRate(() -> send(producer), 0, TICK.toMillis(), TimeUnit.MILLISECONDS);
      AgeRun.await("the broker led the vnode", admin::clusterStatus, this::isLedByMeasuredBroker);
      LockSupport.parkNanos(AROUND_EXPIRY.toNanos());
      input.println();
      long heapMib = Long.parseLong(output.readLine());
      double expiryS = expireOlderHalf();
      LockSupport.parkNanos(AROUND_EXPIRY.toNanos());
      feed.shutdown();
      producer.flush().join();
      input.println();
      var turns = new ObjectMapper().readValue(output.readLine(), TurnMeter.Turns.class);
      return new Figures(heapMib, restartS, turns, expiryS, refused.get());
    } finally {
      probe.destroyForcibly().onExit().join();
    }
  }

  private boolean isLedByMeasuredBroker(ClusterStatus status) {
    return AgedCluster.isWhole(status)
        && status
            .view()
            .nameOf(status.vnodes().getFirst().leader().leader())
            .equals(Optional.of(EmbeddedBroker.idOf(cluster.measured())));
  }

  private void send(Producer producer) {
    for (int i = 0; i < AgeProbe.RECORDS_A_TICK; i++) {
      byte[] value = new byte[AgeProbe.RECORD_BYTES];
      random.nextBytes(value);
      var unused =
          producer
              .send(
                  AgedVnodeState.topicName(random.nextInt(AgedVnodeState.TOPICS)),
                  new NewRecord(Bytes.utf8("ship-" + i), Bytes.wrap(value), Map.of()))
              .whenComplete((receipt, failure) -> refused.addAndGet(failure == null ? 0 : 1));
    }
  }

  private double expireOlderHalf() {
    long beganNanos = System.nanoTime();
    long retentionMillis = Duration.ofDays(cluster.plan().days()).toMillis() / 2;
    topics()
        .map(
            topic ->
                admin.alterTopic(
                    topic,
                    settings -> settings.withRetention(retentionMillis, TopicSettings.UNLIMITED)))
        .toList()
        .forEach(CompletableFuture::join);
    // A few segments have been sealed since the start.
    int kept = AgedVnodeState.segmentsOfEachTopic(cluster.plan()) / 2 + 5;
    for (String topic : topics().toList()) {
      AgeRun.await(
          "half of " + topic + " expired",
          () -> admin.describeTopic(topic),
          description -> description.sealedSegments() <= kept);
    }

    return secondsSince(beganNanos);
  }

  private static Stream<String> topics() {
    return IntStream.range(0, AgedVnodeState.TOPICS).mapToObj(AgedVnodeState::topicName);
  }

  private static double secondsSince(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos).toMillis() / 1e3;
  }
}
