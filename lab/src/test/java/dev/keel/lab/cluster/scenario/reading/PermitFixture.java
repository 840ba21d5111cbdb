package dev.keel.lab.cluster.scenario.reading;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ForwardedCalls;
import dev.keel.lab.cluster.scenario.fixture.OpenStream;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.lab.cluster.scenario.fixture.ResponseWatcher;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.segment.Segment;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/**
 * A group with one range. Its writer, the followers, the topic's leader and the coordinator are
 * five brokers, so that a fault can be aimed at one of them.
 */
abstract class PermitFixture {
  static final int WIDE = 1 << 20;

  /** Too short for a link to be suspected. */
  static final Duration A_WHILE = Duration.ofMillis(400);

  final SimCluster cluster = new SimCluster(new World(3), 7, 8, StorageSettings.DEFAULT);
  final String topic = firstName("arrivals", this::isLedFromElsewhere);
  final Segment segment = cluster.describe(topic).ranges().getFirst();
  final SimBroker writer = cluster.writerOf(topic);
  final String group = firstName("billing", this::isCoordinatedFromElsewhere);
  final GroupCalls calls = cluster.client().groupCalls();
  final ResponseWatcher answers = new ResponseWatcher(cluster);
  final RawClient probe = new RawClient(cluster);
  final MemberRef holder = seatOf(join());
  final MemberRef idler = seatOf(join());
  final FencingToken token = cluster.await(calls.heartbeat(holder)).token();
  SimBroker coordinator = cluster.coordinatorOf(group);

  @BeforeEach
  void haveTheWriterOpenItsSegment() {
    cluster.read(topic, Start.EARLIEST);
  }

  /** Leaves the topic's leader and the coordinator only this one of the segment's followers. */
  void cutOffAllBut(int reachable) {
    List<SimBroker> followers = keepersOf(segment).subList(1, 3);
    ForwardedCalls.block(cluster);
    cluster
        .world()
        .partition(
            List.of(writer.machine(), followers.get(1 - reachable).machine()),
            List.of(
                followers.get(reachable).machine(),
                cluster.leaderFor(topic).machine(),
                coordinator.machine()));
  }

  OpenStream streamWithPermit() {
    var stream = new OpenStream(cluster, segment, holder, token, WIDE);
    assertThat(stream.awaitServed()).isTrue();
    return stream;
  }

  /** The record is acknowledged by the stream's own writer, so it is the gate that stops it. */
  void assertIsFenced(OpenStream stream) {
    cluster.await(probe.produce(segment, 0, 1, "late"));
    assertThat(stream.awaitValue("late")).isEmpty();
  }

  Assignment join() {
    return cluster.await(calls.join(group, List.of(topic), Start.EARLIEST));
  }

  MemberRef seatOf(Assignment joined) {
    return new MemberRef(new GroupName(group), joined.member());
  }

  private boolean isLedFromElsewhere(String name) {
    Segment first = cluster.createTopic(name).ranges().getFirst();
    return !keepersOf(first).contains(cluster.leaderFor(name))
        && outlivesTwoOf(first, name)
        && sparesTheRoot(first);
  }

  /** Without the root's majority, nobody would declare the segment's replicas lost. */
  private boolean sparesTheRoot(Segment kept) {
    List<DiskId> root = cluster.await(cluster.admin().view()).map().replicasOf(VnodeId.ROOT);
    return 2 * kept.placement().replicas().stream().filter(root::contains).count() < root.size();
  }

  private boolean isCoordinatedFromElsewhere(String name) {
    SimBroker coordinator = cluster.coordinatorOf(name);
    return !keepersOf(segment).contains(coordinator)
        && !coordinator.equals(cluster.leaderFor(topic))
        && outlivesTwoOf(segment, name);
  }

  /** Whether the vnode of a name keeps its majority without any two of the segment's replicas. */
  boolean outlivesTwoOf(Segment kept, String name) {
    ClusterMap map = cluster.await(cluster.admin().view()).map();
    return map.replicasOf(map.ring().ownerOf(name)).stream()
            .filter(kept.placement().replicas()::contains)
            .count()
        < 2;
  }

  List<SimBroker> keepersOf(Segment kept) {
    return kept.placement().replicas().stream().map(cluster::withDisk).toList();
  }

  static String firstName(String stem, Predicate<String> test) {
    return IntStream.range(0, 100)
        .mapToObj(i -> stem + "-" + i)
        .filter(test)
        .findFirst()
        .orElseThrow();
  }
}
