package dev.keel.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The steps that membership tests share. */
final class MembershipCluster {
  static final ClusterRequest.Init INIT = new ClusterRequest.Init(0, 64, 1 << 20);
  static final Duration MOMENT = Duration.ofMillis(300);
  static final Duration WHILE = Duration.ofSeconds(10);

  private MembershipCluster() {}

  static LongStream seeds() {
    return LongStream.range(0, 25);
  }

  /** Starts brokers whose only seed is the first of them. */
  static List<MembershipNode> start(World world, String prefix, int count) {
    List<MembershipNode> nodes =
        IntStream.range(0, count)
            .mapToObj(i -> new MembershipNode(world, prefix + i, prefix + i))
            .toList();
    nodes.forEach(node -> node.start(nodes.getFirst()));
    return nodes;
  }

  static List<MembershipNode> form(World world, String prefix, int count) {
    List<MembershipNode> nodes = start(world, prefix, count);
    world.runFor(MOMENT);
    assertThat(nodes.getLast().ask(INIT)).isInstanceOf(Result.Ok.class);
    world.runUntil(() -> allSeeEachOther(nodes), MOMENT);
    return nodes;
  }

  static boolean allSeeEachOther(List<MembershipNode> nodes) {
    return nodes.stream().allMatch(node -> nodes.stream().allMatch(node::sees));
  }

  static List<Machine> machines(List<MembershipNode> nodes) {
    return nodes.stream().map(node -> node.machine).toList();
  }

  static Failure failureOf(Result<?> result) {
    if (result instanceof Result.Failed<?>(var failure)) {
      return failure;
    }
    throw new AssertionError("Expected a failure, not " + result);
  }
}
