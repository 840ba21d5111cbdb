package dev.keel.lab.cluster.simulation;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.simulation.faults.RunLog;
import dev.keel.lab.cluster.traffic.RawConnection;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.BatchFlags;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.access.Authenticator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Verifies that replicas are complete, without trusting cluster status. It reads each copy of each
 * segment, from three brokers, and compares them. A client would notice a missing copy only after
 * the next loss.
 */
final class ReplicaComparison {
  private static final int COPIES = 3;
  private static final int READ_BYTES = 1 << 20;

  /** More than a clock that runs fast gains in a run. */
  private static final long MAX_LEAD_MILLIS = Duration.ofHours(1).toMillis();

  private static final int ATTEMPTS = 20;
  private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(500);

  private record Stretch(
      SegmentId segment, KeyRange keys, long start, long end, List<DiskId> replicas) {
    boolean precedes(Stretch other) {
      return end < other.end && (keys.contains(other.keys) || other.keys.contains(keys));
    }
  }

  private final SimCluster cluster;
  private final ClientSession session;
  private final Map<Address, RawConnection> connections = new HashMap<>();
  private final SimClient client;
  private final Frame.Hello asBroker;

  private final RunLog runLog;

  ReplicaComparison(SimCluster cluster, RunLog runLog) {
    this.runLog = runLog;
    this.cluster = cluster;
    this.client = cluster.newClient();
    AccessSecret token = cluster.bootstrapToken();
    this.asBroker =
        new Frame.Hello(
            new DiskId(0),
            null,
            VersionRange.PROTOCOL,
            token == null ? null : new Authenticator(token).peerSecret());
    this.session =
        new ClientSession(
            client.loop(), client.network(), cluster.seeds(), cluster.bootstrapToken());
  }

  /** A segment that was sealed a moment ago may still be being filled in, so it tries again. */
  void inspect(String topic) {
    for (int attempt = 1; ; attempt++) {
      try {
        ClusterView view = cluster.await(session.submit(session::freshView));
        List<Stretch> stretches = stretchesOf(new TopicName(topic));
        stretches.forEach(stretch -> compare(stretch, view));
        checkLastTimestamps(stretches, view);
        return;
      } catch (KeelException e) {
        if (attempt == ATTEMPTS) {
          throw new AssertionError("A copy is still missing: " + e.getMessage(), e);
        }
        cluster.runFor(BETWEEN_ATTEMPTS);
      }
    }
  }

  private List<Stretch> stretchesOf(TopicName topic) {
    Map<SegmentId, Stretch> stretches = new LinkedHashMap<>();
    StepFunction ends = ask(new TopicRequest.Resolve(topic, StartPosition.LATEST)).positions();
    for (Segment active : ask(new TopicRequest.DescribeTopic(topic)).ranges()) {
      long end = ends.at(active.keys().from());
      stretches.put(
          active.id(),
          new Stretch(
              active.id(), active.keys(), active.start(), end, active.placement().replicas()));
    }
    StepFunction from = ask(new TopicRequest.Resolve(topic, StartPosition.EARLIEST)).positions();
    while (!from.isEmpty()) {
      for (SegmentLocation location :
          ask(new TopicRequest.Locate(topic, null, from, List.of())).locations()) {
        if (location.isActive()) {
          from = new KeySet(from).minus(location.keys()).select(from);
        } else {
          stretches.put(
              location.segment(),
              new Stretch(
                  location.segment(),
                  location.range(),
                  location.start(),
                  location.end(),
                  location.sources()));
          from = from.max(location.keys().at(location.end()));
        }
      }
    }
    return List.copyOf(stretches.values());
  }

  private void compare(Stretch stretch, ClusterView view) {
    List<Address> holders = holdersOf(stretch, view);
    if (stretch.start() < stretch.end() && holders.size() < COPIES) {
      throw KeelException.refused(ErrorCode.UNAVAILABLE, stretch + " lies only at " + holders);
    }
    if (holders.stream().map(holder -> read(stretch, holder)).distinct().count() > 1) {
      throw new AssertionError("The copies of " + stretch + " differ.");
    }
  }

  /** Each key's last record was written after the faults, so it must not carry their time. */
  private void checkLastTimestamps(List<Stretch> stretches, ClusterView view) {
    List<Stretch> written =
        stretches.stream().filter(stretch -> stretch.start() < stretch.end()).toList();
    for (Stretch stretch : written) {
      if (written.stream().noneMatch(stretch::precedes)) {
        long leadMillis =
            read(stretch, holdersOf(stretch, view).getFirst()).getLast().timestampMillis()
                - cluster.world().wallMillis();
        if (leadMillis > MAX_LEAD_MILLIS) {
          throw new AssertionError(stretch + " ends " + leadMillis + " ms in the future.");
        }
      }
    }
  }

  private static List<Address> holdersOf(Stretch stretch, ClusterView view) {
    return stretch.replicas().stream()
        .filter(view.map()::isServing)
        .flatMap(disk -> view.addressOf(disk).stream())
        .distinct()
        .toList();
  }

  private List<Batch> read(Stretch stretch, Address holder) {
    RawConnection line =
        connections.computeIfAbsent(
            holder, unused -> new RawConnection(asBroker, client.loop(), client.network(), holder));
    List<Batch> batches = new ArrayList<>();
    for (long from = stretch.start(); from < stretch.end(); from = batches.getLast().end()) {
      try {
        batches.addAll(
            cluster
                .await(
                    line.call(
                        new DataRequest.ReadCopy(
                            stretch.segment(), from, stretch.end(), READ_BYTES, true)))
                .batches());
      } catch (KeelException e) {
        throw KeelException.refused(e.code(), stretch + " at " + holder + ": " + e.getMessage());
      }
    }
    long compressed = batches.stream().filter(batch -> batch.encoding() == BatchFlags.ZSTD).count();
    runLog.count("storage", StorageCase.COMPRESSED_BATCH, compressed);
    return batches;
  }

  private <R> R ask(VnodeRequest<R> request) {
    return cluster.await(session.<R>submit(done -> session.call(request, done)));
  }
}
