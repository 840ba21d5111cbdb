package dev.keel.lab.cluster.scenario.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.VnodeRequest.ListTopics;
import dev.keel.protocol.wire.VnodeRequest.Listing;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.RpcHandler;
import dev.keel.runtime.rpc.RpcServer;
import dev.keel.runtime.rpc.ServerConnection;
import dev.keel.runtime.rpc.WatermarkExchange;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What does not fit in a frame fails alone, and does not take its connection with it. */
class FrameLimitTest {
  private static final Address ADDRESS = new Address("server", 7400);

  private final World world = new World(1);
  private final Host client = world.addMachine("client").start();
  private final Loop loop = client.newLoop("client");
  private final ConnectionPool connections =
      new ConnectionPool(loop, client.network(), Plane.DATA, null, disk -> Optional.empty());

  @BeforeEach
  void serveListingsAsLongAsTheVnodesNumber() {
    RpcHandler handler =
        new RpcHandler() {
          @Override
          public <R> void handle(ServerConnection caller, Request<R> request, Callback<R> done) {
            ListTopics list = (ListTopics) request;
            list.replyTo(done).ok(new Listing(List.of("x".repeat(list.vnode().value()))));
          }
        };
    Host host = world.addMachine(ADDRESS.host()).start();
    Loop serving = host.newLoop("server");
    serving.execute(
        () -> {
          RpcServer server = new RpcServer(serving, new DiskId(1), WatermarkExchange.NONE, handler);
          host.network()
              .listen(ADDRESS, Map.of(Plane.DATA, new Network.Acceptor(serving, server::accept)));
        });
    world.runFor(Duration.ofMillis(10));
  }

  @Test
  void aRequest() {
    Bytes records = Bytes.wrap(new byte[Network.MAX_FRAME_BYTES]);
    SegmentId segment = new SegmentId(new TopicId(1), 1);

    Failure failure =
        failureOf(new Produce(segment, new ProducerId(1), 0, new long[] {1}, records));

    assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(failure.outcome()).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void anAnswer() {
    Failure failure =
        failureOf(new ListTopics(new VnodeId(Network.MAX_FRAME_BYTES), Long.MIN_VALUE));

    assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(failure.outcome()).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void aSmallRequestOfAMillionElements() {
    VnodeId vnode = new VnodeId(1);

    Failure failure =
        failureOf(new Request.FindLeader(vnode, Term.NONE, Collections.nCopies(1_000_000, vnode)));

    assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(failure.outcome()).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void aRequestOfMoreElementsThanALoopShouldTakeInOneTurn() {
    VnodeId vnode = new VnodeId(1);

    Failure failure =
        failureOf(new Request.FindLeader(vnode, Term.NONE, Collections.nCopies(40_000, vnode)));

    assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
  }

  /** Sends a request with a small one right behind it, which must be answered. */
  private Failure failureOf(Request<?> request) {
    List<Failure> failures = new ArrayList<>();
    List<Listing> answers = new ArrayList<>();
    loop.execute(
        () -> {
          connections.call(ADDRESS, request, Callback.of(answer -> {}, failures::add));
          connections.call(
              ADDRESS,
              new ListTopics(new VnodeId(1), Long.MIN_VALUE),
              Callback.of(answers::add, failures::add));
        });
    world.runUntil(() -> failures.size() + answers.size() == 2);
    assertThat(answers).hasSize(1);
    return failures.getFirst();
  }
}
