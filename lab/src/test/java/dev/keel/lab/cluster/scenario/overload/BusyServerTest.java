package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.TopicRequest.CheckAcknowledged;
import dev.keel.protocol.wire.VnodeRequest.ListGroups;
import dev.keel.protocol.wire.VnodeRequest.ListTopics;
import dev.keel.protocol.wire.VnodeRequest.Listing;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.FairQueue;
import dev.keel.runtime.rpc.RpcHandler;
import dev.keel.runtime.rpc.RpcServer;
import dev.keel.runtime.rpc.ServerConnection;
import dev.keel.runtime.rpc.WatermarkExchange;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a server and its connections do when there is more work than time. */
class BusyServerTest {
  private static final Address ADDRESS = new Address("server", 7400);
  private static final Request<Listing> WORK = new ListTopics(new VnodeId(1), Long.MIN_VALUE);
  private static final Request<Listing> URGENT = new ListGroups(new VnodeId(1), Long.MIN_VALUE);
  private static final Request<Produce.Appended> ENDLESS =
      new Produce(
          new SegmentId(new TopicId(1), 1),
          new ProducerId(1),
          0,
          new long[] {1},
          Bytes.wrap(new byte[1 << 20]));

  private final World world = new World(1);
  private final Machine server = world.addMachine(ADDRESS.host());
  private int clients;

  @BeforeEach
  void serveOnePieceOfWorkATurn() {
    serve(Long.MAX_VALUE);
  }

  private void serve(long heapBytes) {
    Host host = server.start();
    Loop loop = host.newLoop("server");
    FairQueue fairQueue = new FairQueue(loop, 1, Duration.ofMillis(500));
    RpcHandler handler =
        new RpcHandler() {
          @Override
          public <R> void handle(ServerConnection caller, Request<R> request, Callback<R> done) {
            Runnable answer = () -> WORK.replyTo(done).ok(new Listing(List.of()));
            if (request.equals(WORK)) {
              fairQueue.submit(caller, 1, done, answer);
            } else if (request.equals(URGENT)) {
              answer.run();
            }
          }
        };
    loop.execute(
        () -> {
          RpcServer accepting =
              new RpcServer(loop, new DiskId(1), WatermarkExchange.NONE, handler, heapBytes);
          host.network()
              .listen(ADDRESS, Map.of(Plane.DATA, new Network.Acceptor(loop, accepting::accept)));
        });
    world.runFor(Duration.ofMillis(10));
  }

  @Test
  void aFloodIsRefusedAndHoldsUpNeitherOtherCallersNorOtherRequests() {
    Client hog = new Client();
    var flood = Stream.generate(() -> hog.call(WORK)).limit(1000).toList();
    world.runUntil(flood.get(1)::isDone);
    server.slowTasksBy(Duration.ofMillis(4));

    var others = List.of(hog.call(URGENT), new Client().call(WORK));
    world.runFor(Duration.ofMillis(100));
    assertThat(others).allMatch(this::isOk);
    assertThat(flood.getLast()).isNotDone();

    world.runFor(Duration.ofMillis(500));
    assertThat(flood.getLast().getNow(null)).matches(this::isOverloaded);
  }

  @Test
  void greedyClientsAreBoundedTogetherAndShutNoModestOneOut() {
    List<CompletableFuture<Result<Produce.Appended>>> calls = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      Client greedy = new Client();
      Stream.generate(() -> greedy.call(ENDLESS)).limit(50).forEach(calls::add);
      world.runFor(Duration.ofMillis(10));
    }

    var modest = new Client().call(URGENT);
    world.runFor(Duration.ofMillis(10));

    assertThat(calls).filteredOn(call -> !call.isDone()).hasSize(256);
    assertThat(calls)
        .filteredOn(CompletableFuture::isDone)
        .allMatch(call -> isOverloaded(call.join()));
    assertThat(modest).matches(this::isOk);
  }

  @Test
  void thousandsOfModestClientsAreBoundedTogetherOnASmallHeap() {
    server.kill();
    serve(512 << 20);
    var small =
        new Produce(
            new SegmentId(new TopicId(1), 1),
            new ProducerId(1),
            0,
            new long[] {1},
            Bytes.wrap(new byte[15 << 10]));

    var calls = Stream.generate(() -> new Client().call(small)).limit(6_000).toList();
    world.runFor(Duration.ofMillis(100));

    long held = calls.stream().filter(call -> !call.isDone()).count();
    assertThat(held * small.records().length()).isBetween(16L << 20, 64L << 20);
  }

  @Test
  void whatManyBrokersAskForTheirClientsIsBoundedTogether() {
    long[] steps = LongStream.range(0, DecodedCursor.MAX_STEPS).toArray();
    var check =
        new CheckAcknowledged(new TopicName("t"), new TopicId(1), new StepFunction(steps, steps));
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      Client coordinator = new Client(new DiskId(2 + i));
      Stream.generate(() -> coordinator.call(check)).limit(200).forEach(calls::add);
      world.runFor(Duration.ofMillis(10));
    }

    var notForAVnode = new Client(new DiskId(10)).call(ENDLESS);
    var modest = new Client(new DiskId(11)).call(URGENT);
    world.runFor(Duration.ofMillis(10));

    long held = calls.stream().filter(call -> !call.isDone()).count();
    assertThat(held * steps.length * 2 * Long.BYTES).isBetween(128L << 20, 256L << 20);
    assertThat(notForAVnode).isNotDone();
    assertThat(modest).matches(this::isOk);
  }

  @Test
  void aPeerThatKeepsBeingWronglyGivenUpIsWaitedForLongerUntilItHasBeenCalm() {
    Client client = new Client();

    assertThat(isAnsweredAfterAStall(client)).isFalse();
    for (int stalls = 0; stalls < 10; stalls++) {
      assertThat(isAnsweredAfterAStall(client)).isTrue();
    }
    world.runFor(Duration.ofSeconds(4));
    assertThat(isAnsweredAfterAStall(client)).isFalse();
  }

  private boolean isAnsweredAfterAStall(Client client) {
    world.runUntil(client.call(URGENT)::isDone);
    server.pause();
    var call = client.call(URGENT);
    world.runFor(Duration.ofMillis(1300));
    server.resume();
    world.runFor(Duration.ofSeconds(1));
    return isOk(call);
  }

  private boolean isOk(CompletableFuture<? extends Result<?>> call) {
    return call.isDone() && call.join() instanceof Result.Ok;
  }

  private boolean isOverloaded(Result<?> result) {
    return result instanceof Result.Failed<?>(var failure)
        && failure.code() == ErrorCode.OVERLOADED
        && failure.isRefusal();
  }

  private final class Client {
    private final Host host = world.addMachine("client-" + clients++).start();
    private final Loop loop = host.newLoop("client");
    private final ConnectionPool connections;

    Client() {
      this(null);
    }

    /** With a disk, it is a broker. */
    Client(@Nullable DiskId self) {
      connections =
          new ConnectionPool(loop, host.network(), Plane.DATA, self, disk -> Optional.empty());
    }

    <R> CompletableFuture<Result<R>> call(Request<R> request) {
      CompletableFuture<Result<R>> result = new CompletableFuture<>();
      loop.execute(() -> connections.call(ADDRESS, request, result::complete));
      return result;
    }
  }
}
