package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;

import dev.keel.client.GroupConsumer;
import dev.keel.client.ReadRecord;
import dev.keel.client.RecordId;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.protocol.Mark;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Producers and two groups carry on while a vnode is lost and recovered, and brokers fail
 * meanwhile.
 */
class RecoveryUnderLoadTest {
  enum Fault {
    NONE,
    SURVIVOR_RESTARTS,
    ALL_RESTART,
    SURVIVOR_IS_LOST
  }

  /** The fault strikes as the survivor is about to send its nth message of the recovery. */
  static Stream<Arguments> cases() {
    return Stream.concat(
        Stream.of(Arguments.of(Fault.NONE, 0, 0)),
        Stream.of(Fault.SURVIVOR_RESTARTS, Fault.ALL_RESTART, Fault.SURVIVOR_IS_LOST)
            .flatMap(
                fault ->
                    IntStream.range(0, 8).mapToObj(step -> Arguments.of(fault, step, step * 7))));
  }

  @ParameterizedTest(name = "{0} at message {2}")
  @MethodSource("cases")
  @Reaches(Mark.RECOVERY_FINDS_AN_UNKNOWN_SEGMENT)
  void everyRecordIsReadOnceInOrder(Fault fault, int seed, int message) {
    var vnode = new DoomedVnode(seed);
    SimCluster cluster = vnode.cluster;
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withSegments(1024, 0));
    // A segment on all three would keep no copy of what the survivor is cut off from.
    vnode.rollUntil(TOPIC, replicas -> !replicas.contains(vnode.survivor));
    KeyedLoad load = KeyedLoad.trickle(cluster, TOPIC).at(50);
    var elsewhere = new Member(cluster, vnode.outside("audit"));
    var here = new Member(cluster, vnode.inside("billing"));
    vnode.leaveSurvivorBehind();
    cluster.await(cluster.admin().split(TOPIC, Bytes.utf8("a")));
    cluster.runFor(Duration.ofSeconds(3));
    vnode.loseMajority();

    boolean[] struck = strike(vnode, fault, message);
    CompletableFuture<?> first = vnode.beginRecovery();
    cluster.runUntil(() -> struck[0] || first.isDone());
    if (fault == Fault.SURVIVOR_IS_LOST) {
      vnode.awaitLost(List.of(vnode.survivor));
      CompletableFuture<?> again =
          vnode.recoveries().plan(vnode.id).thenCompose(vnode.recoveries()::carryOut);
      cluster.runUntil(again::isDone);
    }
    cluster.runFor(Duration.ofSeconds(5));
    vnode.recover();
    cluster.runFor(Duration.ofSeconds(5));

    load.audit();
    cluster.runUntil(
        () -> elsewhere.received.size() == load.total() && here.received.size() == load.total());
    load.assertAllOnceInOrder(List.copyOf(elsewhere.received.values()));
    load.assertAllOnceInOrder(List.copyOf(here.received.values()));
    vnode.awaitRepair();
  }

  private static boolean[] strike(DoomedVnode vnode, Fault fault, int message) {
    boolean[] struck = {false};
    int[] left = {message};
    vnode
        .cluster
        .world()
        .tap(
            sent -> {
              if (sent.from().equals(vnode.survivor.machine().name())
                  && isOfRecovery(vnode, Frame.CODEC.decode(sent.frame()))
                  && left[0]-- == 0) {
                vnode
                    .cluster
                    .world()
                    .after(
                        Duration.ZERO,
                        () -> {
                          struck[0] = true;
                          List<SimBroker> victims =
                              switch (fault) {
                                case NONE -> List.of();
                                case SURVIVOR_RESTARTS, SURVIVOR_IS_LOST -> List.of(vnode.survivor);
                                case ALL_RESTART ->
                                    vnode.cluster.brokers().stream()
                                        .filter(broker -> broker.machine().isRunning())
                                        .toList();
                              };
                          victims.forEach(broker -> broker.machine().cutPower());
                          if (fault != Fault.SURVIVOR_IS_LOST) {
                            vnode
                                .cluster
                                .world()
                                .after(
                                    Duration.ofSeconds(2), () -> victims.forEach(SimBroker::start));
                          }
                        });
              }
            });
    return struck;
  }

  private static boolean isOfRecovery(DoomedVnode vnode, Frame frame) {
    return (frame instanceof Notice.Raft raft && raft.group().equals(vnode.id))
        || (frame instanceof Frame.Call call && call.request() instanceof DataRequest.Sweep);
  }

  /** Polls and commits for ever, and keeps the first delivery of each id. */
  private static final class Member {
    final Map<RecordId, ReadRecord> received = new LinkedHashMap<>();
    private final GroupConsumer consumer;

    Member(SimCluster cluster, String group) {
      consumer =
          cluster.await(cluster.newClient().keel().join(group, List.of(TOPIC), Start.EARLIEST));
      poll();
    }

    private void poll() {
      var unused =
          consumer
              .poll(1000, Duration.ofSeconds(1))
              .thenCompose(
                  delivery -> {
                    delivery.records().forEach(record -> received.putIfAbsent(record.id(), record));
                    return consumer.commit(delivery.cursor());
                  })
              .exceptionallyCompose(this::skipIfPossibleGap)
              .whenComplete((done, failure) -> poll());
    }

    /** No record is lost here, so a member that is told of a certain gap stays before it. */
    private CompletableFuture<Done> skipIfPossibleGap(Throwable failure) {
      return failure.getCause() instanceof KeelException e && e.code() == ErrorCode.POSSIBLE_GAP
          ? consumer.skipExpired()
          : CompletableFuture.failedFuture(failure);
    }
  }
}
