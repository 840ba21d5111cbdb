package dev.keel.lab.benchmark.keel;

import dev.keel.client.ClientOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.VnodeStatus;
import dev.keel.runtime.real.tls.TlsContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a Keel cluster through its admin interface. */
final class KeelOperator implements SystemOperator {
  static final int EVENTS_A_RANGE = 2000;
  static final int RANGES_A_BROKER = 4;

  private static final Duration FORMING_LIMIT = Duration.ofMinutes(3);
  private static final int REQUESTS_AT_ONCE = 1000;

  private final List<Address> brokers;
  private final InternalClient client;
  private final ClusterAdmin admin;

  KeelOperator(List<String> addresses, ClientOptions options, @Nullable TlsContext tls) {
    this.brokers = addresses.stream().map(Address::parse).toList();
    this.client = InternalClient.connect(String.join(",", addresses), options, tls);
    this.admin = client.clusterAdmin();
  }

  /** Waits too for leaders to be spread as they will stay. */
  @Override
  public void awaitCluster() {
    long deadline = System.nanoTime() + FORMING_LIMIT.toNanos();
    while (!status().filter(KeelOperator::isSettled).isPresent()) {
      if (deadline - System.nanoTime() < 0) {
        throw new IllegalStateException(
            "The brokers did not form a cluster in " + FORMING_LIMIT.toMinutes() + " minutes.");
      }
      // It is refused until all have met, and again once it has been done.
      var unused =
          attempt(
              admin.initCluster(
                  brokers.size(),
                  Math.max(64, brokers.size()),
                  ClusterMap.DEFAULT_MAX_RECORD_BYTES));
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
  }

  @Override
  public void createTopics(List<Population.Topic> topics) {
    int most = Math.min(RANGES_A_BROKER * brokers.size(), TopicSettings.MAX_RANGES);
    forAll(
        topics,
        topic ->
            admin.createTopic(
                topic.name(),
                TopicSettings.DEFAULT.withMinRanges(
                    (int) Math.clamp(Math.ceil(topic.warmUpRate() / EVENTS_A_RANGE), 1, most))));
  }

  @Override
  public int[] coordinators(List<String> groups) {
    return leadersOf(groups);
  }

  @Override
  public long[] metadataLed(List<String> topics) {
    long[] led = new long[brokers.size()];
    Arrays.stream(leadersOf(topics)).filter(broker -> broker >= 0).forEach(broker -> led[broker]++);
    return led;
  }

  @Override
  public boolean split(String topic, byte[] key) {
    return attempt(admin.split(topic, Bytes.wrap(key))).isPresent();
  }

  @Override
  public boolean canSplit() {
    return true;
  }

  @Override
  public long splitsMade(List<String> topics) {
    return forAll(topics, admin::describeTopic).stream().mapToLong(TopicDescription::splits).sum();
  }

  @Override
  public boolean isFullyReplicated() {
    return status()
        .filter(status -> status.isServing() && status.underReplicated() == 0)
        .isPresent();
  }

  @Override
  public void close() {
    client.close();
  }

  private int[] leadersOf(List<String> names) {
    ClusterStatus status = admin.clusterStatus().join();
    Map<VnodeId, Integer> leaders = new HashMap<>();
    for (VnodeStatus vnode : status.vnodes()) {
      leaders.put(
          vnode.leader().vnode(),
          status.view().addressOf(vnode.leader().leader()).map(brokers::indexOf).orElse(-1));
    }
    return names.stream()
        .mapToInt(name -> leaders.getOrDefault(status.view().map().ring().ownerOf(name), -1))
        .toArray();
  }

  private Optional<ClusterStatus> status() {
    return attempt(admin.clusterStatus());
  }

  private static boolean isSettled(ClusterStatus status) {
    ClusterMap map = status.view().map();
    return status.isServing()
        && status.vnodes().stream()
            .map(VnodeStatus::leader)
            .allMatch(hint -> map.replicasOf(hint.vnode()).getFirst().equals(hint.leader()));
  }

  private static <T> Optional<T> attempt(CompletableFuture<T> operation) {
    return operation.handle((value, failure) -> Optional.ofNullable(value)).join();
  }

  private static <I, T> List<T> forAll(List<I> items, Function<I, CompletableFuture<T>> operation) {
    Semaphore room = new Semaphore(REQUESTS_AT_ONCE);
    List<CompletableFuture<T>> started = new ArrayList<>();
    for (I item : items) {
      room.acquireUninterruptibly();
      started.add(operation.apply(item).whenComplete((value, failure) -> room.release()));
    }
    return started.stream().map(CompletableFuture::join).toList();
  }
}
