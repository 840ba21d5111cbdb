package dev.keel.lab.sim;

import static java.util.Objects.requireNonNull;

import dev.keel.client.session.ClientSession;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.NewRecord;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.KeelException;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Plane;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A client that keeps no manners: it sends exactly what it is told to, to the broker that it is
 * told.
 */
final class Probe implements ConnectionPool.Listener {
  private final SimCluster cluster;
  private final SimClient client;
  private final ConnectionPool connections;
  private final Map<Long, CompletableFuture<Notice.Deliver>> streams = new HashMap<>();
  private final ClusterView view;

  Probe(SimCluster cluster) {
    this(cluster, null);
  }

  /** One that may make the requests that only brokers may. */
  static Probe posingAsBroker(SimCluster cluster) {
    return new Probe(cluster, new DiskId(0));
  }

  private Probe(SimCluster cluster, @Nullable DiskId self) {
    this.cluster = cluster;
    this.client = cluster.newClient();
    this.view = cluster.await(cluster.admin().view());
    this.connections =
        new ConnectionPool(client.loop(), client.network(), Plane.DATA, self, view::addressOf);
    connections.listen(this);
  }

  <R> CompletableFuture<R> send(SimBroker to, Request<R> request) {
    CompletableFuture<R> answer = new CompletableFuture<>();
    client
        .loop()
        .execute(
            () ->
                connections.call(
                    diskOf(to), request, result -> ClientSession.complete(answer, result)));
    return answer;
  }

  /** The same as a broker, on a connection of its own, which no earlier failure has made wait. */
  <R> CompletableFuture<R> sendAfresh(SimBroker to, Request<R> request) {
    CompletableFuture<R> answer = new CompletableFuture<>();
    var own =
        new ConnectionPool(
            client.loop(), client.network(), Plane.DATA, new DiskId(0), view::addressOf);
    client
        .loop()
        .execute(
            () ->
                own.call(
                    diskOf(to),
                    request,
                    result -> {
                      ClientSession.complete(answer, result);
                      client.loop().execute(own::close);
                    }));
    return answer;
  }

  /** Opens a stream of an active segment, and gives its first delivery that holds records. */
  CompletableFuture<Notice.Deliver> fetch(
      Segment segment, MemberRef memberRef, FencingToken token) {
    return subscribe(
        segment.placement().writer(),
        segment,
        SegmentLocation.OPEN,
        new Notice.Subscribe.MemberToken(memberRef, token));
  }

  /** The same for one replica's copy of a sealed segment, outside any group. */
  CompletableFuture<Notice.Deliver> read(SimBroker replica, Segment segment, long end) {
    return subscribe(diskOf(replica), segment, end, null);
  }

  /** The same as a member. */
  CompletableFuture<Notice.Deliver> fetch(
      SimBroker replica, Segment segment, long end, Notice.Subscribe.MemberToken memberToken) {
    return subscribe(diskOf(replica), segment, end, memberToken);
  }

  /**
   * Appends one record to an active segment, under a producer and number of the test's choosing.
   */
  CompletableFuture<Done> produce(Segment segment, long previous, long sequence, String value) {
    RecordPacker packer = new RecordPacker(0);
    packer.add(NewRecord.of(value.substring(0, 1), value));
    var request =
        new Produce(
            segment.id(), new ProducerId(1), previous, new long[] {sequence}, packer.finish());
    return send(cluster.withDisk(segment.placement().writer()), request);
  }

  @Override
  public void hear(DiskId peer, Notice notice) {
    if (notice instanceof Notice.Deliver delivery && !delivery.runs().isEmpty()) {
      requireNonNull(streams.get(delivery.stream())).complete(delivery);
    } else if (notice instanceof Notice.End(long stream, Failure failure) && failure != null) {
      requireNonNull(streams.get(stream)).completeExceptionally(new KeelException(failure));
    }
  }

  /** Opens a stream of an active segment from any positions, with any pass. */
  CompletableFuture<Notice.Deliver> follow(
      Segment segment, StepFunction from, Notice.Subscribe.@Nullable MemberToken memberToken) {
    return subscribe(
        segment.placement().writer(), segment, from, SegmentLocation.OPEN, memberToken);
  }

  private CompletableFuture<Notice.Deliver> subscribe(
      DiskId source,
      Segment segment,
      long until,
      Notice.Subscribe.@Nullable MemberToken memberToken) {
    return subscribe(
        source, segment, StepFunction.over(segment.keys(), segment.start()), until, memberToken);
  }

  private CompletableFuture<Notice.Deliver> subscribe(
      DiskId source,
      Segment segment,
      StepFunction from,
      long until,
      Notice.Subscribe.@Nullable MemberToken memberToken) {
    CompletableFuture<Notice.Deliver> first = new CompletableFuture<>();
    long stream = streams.size();
    streams.put(stream, first);
    var request = new Notice.Subscribe(stream, segment.id(), from, until, memberToken, 1 << 20);
    client.loop().execute(() -> connections.tell(source, request));
    return first;
  }

  /** Opens a stream that lets the broker send a whole segment, and then reads nothing. */
  void askForEverythingAndFreeze(Segment segment) {
    cluster.await(send(cluster.withDisk(segment.placement().writer()), new ClusterRequest.View()));
    client
        .loop()
        .execute(
            () -> {
              connections.tell(
                  segment.placement().writer(),
                  new Notice.Subscribe(
                      0,
                      segment.id(),
                      StepFunction.ZERO,
                      SegmentLocation.OPEN,
                      null,
                      Integer.MAX_VALUE));
              cluster.world().after(Duration.ZERO, client.machine()::pause);
            });
  }

  private DiskId diskOf(SimBroker broker) {
    return view.map().roster().stream()
        .filter(entry -> entry.id().equals(broker.id()))
        .findFirst()
        .orElseThrow()
        .disk();
  }
}
