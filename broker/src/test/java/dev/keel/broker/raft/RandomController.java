package dev.keel.broker.raft;

import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.VnodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Does at random all that the root may: it orders moves and calls them off, repeats old orders, and
 * lets each node hear of the map when it will. It changes who is fit as well.
 */
final class RandomController {
  private record Order(VnodeId group, ReplicaMove move) {}

  private final RaftCluster cluster;
  private final RandomGenerator random;
  private final List<Order> given = new ArrayList<>();

  RandomController(RaftCluster cluster) {
    this.cluster = cluster;
    this.random = cluster.world.random();
  }

  void act() {
    VnodeId group = pick(cluster.groups);
    ReplicaMove move = cluster.replicaSet(group).move();
    int dice = random.nextInt(100);
    if (dice < 8) {
      cluster.inform(pick(cluster.nodes));
    } else if (dice < 9) {
      cluster.transport.setFit(pick(cluster.nodes), random.nextInt(4) > 0);
    } else if (dice < 12 && !given.isEmpty()) {
      give(pick(given));
    } else if (move == null) {
      plan(group);
    } else if (dice < 14) {
      cluster.callOff(group);
    } else if (dice < 60) {
      given.add(new Order(group, move));
      give(given.getLast());
    }
  }

  void finish() {
    cluster.nodes.forEach(node -> cluster.transport.setFit(node, true));
    cluster.groups.forEach(cluster::finishMove);
  }

  private void plan(VnodeId group) {
    List<RaftMachine> in =
        cluster.replicaSet(group).disks().stream().map(cluster::withDisk).toList();
    List<RaftMachine> out = cluster.nodes.stream().filter(node -> !in.contains(node)).toList();
    if (out.isEmpty() || (in.size() > 3 && random.nextBoolean())) {
      cluster.plan(group, List.of(), oneOrTwo(in, in.size() - 3));
    } else if (random.nextInt(5) == 0) {
      cluster.plan(group, oneOrTwo(out, out.size()), List.of());
    } else {
      cluster.plan(group, pick(out), pick(in));
    }
  }

  private List<RaftMachine> oneOrTwo(List<RaftMachine> choices, int most) {
    return Stream.generate(() -> pick(choices)).limit(Math.clamp(most, 1, 2)).distinct().toList();
  }

  private void give(Order order) {
    cluster.nodes.forEach(node -> cluster.order(node, order.group(), order.move()));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
