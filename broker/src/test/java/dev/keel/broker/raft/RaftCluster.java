package dev.keel.broker.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.ReplicaRecovery;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Result;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Nodes that at first all replicate the same groups. Group {@code n} prefers node {@code n}, in
 * rotation.
 */
final class RaftCluster {
  final World world;
  final FaultyRaftTransport transport;
  final List<RaftMachine> nodes = new ArrayList<>();
  final List<VnodeId> groups = new ArrayList<>();
  final Map<VnodeId, ReplicaSet> replicaSets = new LinkedHashMap<>();
  private final StorageSettings settings;
  private long epoch;
  private final List<RaftHistory> histories = new ArrayList<>();
  private final Map<ReplicaRecovery, RaftHistory> recoveredHistories = new HashMap<>();

  RaftCluster(long seed, int nodeCount, int groupCount, StorageSettings settings) {
    world = new World(seed);
    transport = new FaultyRaftTransport(world);
    this.settings = settings;
    for (int i = 0; i < nodeCount; i++) {
      addNode();
    }
    for (int i = 0; i < groupCount; i++) {
      groups.add(new VnodeId(i));
      histories.add(new RaftHistory());
      List<DiskId> replicas = new ArrayList<>(nodes.stream().map(RaftMachine::disk).toList());
      Collections.rotate(replicas, -i);
      replicaSets.put(groups.getLast(), ReplicaSet.initial(replicas));
    }
  }

  /** Three nodes, not yet started. */
  static RaftCluster of(int groupCount) {
    return new RaftCluster(1, 3, groupCount, StorageSettings.TINY);
  }

  /** A node that is in no group, and is not started. */
  RaftMachine addNode() {
    RaftMachine node =
        new RaftMachine(
            world.addMachine("site" + nodes.size()),
            new DiskId(100 + nodes.size()),
            transport,
            settings);
    nodes.add(node);
    transport.attach(node);
    return node;
  }

  RaftCluster startAll() {
    nodes.forEach(this::start);
    world.runUntil(this::allAreLed);
    return this;
  }

  void start(RaftMachine node) {
    node.boot();
    groups.forEach(group -> join(node, group));
    for (RaftMachine peer : others(node)) {
      if (peer.machine().isRunning()) {
        peer.tell(raft -> raft.reachable(node.disk()));
        node.tell(raft -> raft.reachable(peer.disk()));
      }
    }
  }

  void join(RaftMachine node, VnodeId group) {
    ReplicaSet known = node.saved(group).orElse(replicaSet(group));
    node.learn(group, known, history(group, known));
  }

  ReplicaSet replicaSet(VnodeId group) {
    return requireNonNull(replicaSets.get(group));
  }

  /** Orders a move, as the root would. No node knows of it yet. */
  void plan(VnodeId group, RaftMachine in, RaftMachine out) {
    plan(group, List.of(in), List.of(out));
  }

  void plan(VnodeId group, List<RaftMachine> in, List<RaftMachine> out) {
    ReplicaMove move =
        new ReplicaMove(
            ++epoch,
            in.stream().map(RaftMachine::disk).toList(),
            out.stream().map(RaftMachine::disk).toList(),
            false);
    replicaSets.put(group, replicaSet(group).with(move));
  }

  /** Orders a recovery, with no knowledge of the group's term. No node knows of it yet. */
  void recover(VnodeId group, RaftMachine survivor, List<RaftMachine> newcomers) {
    List<DiskId> disks = newcomers.stream().map(RaftMachine::disk).toList();
    RaftHistory before = history(group);
    replicaSets.put(group, replicaSet(group).recovered(survivor.disk(), disks, ++epoch, Term.NONE));
    recoveredHistories.put(requireNonNull(replicaSet(group).recovery()), before.afterRecovery());
  }

  void callOff(VnodeId group) {
    replicaSets.put(
        group, replicaSet(group).with(requireNonNull(replicaSet(group).move()).cancel()));
  }

  /** Gives a node the latest map, if it is running. */
  void inform(RaftMachine node) {
    if (node.machine().isRunning()) {
      groups.forEach(group -> node.learn(group, replicaSet(group), history(group)));
    }
  }

  /** Tells a node of a move, and records it if it answers that the move has ended. */
  void order(RaftMachine node, VnodeId group, ReplicaMove move) {
    node.tell(
        raft -> {
          ReplicaSet replicaSet = replicaSet(group);
          if (raft.moveReplica(group, move) instanceof Result.Ok<ReplicaMove.Stage>(var stage)
              && stage != ReplicaMove.Stage.UNDER_WAY
              && replicaSet.epoch() == move.epoch()) {
            replicaSets.put(
                group, stage == ReplicaMove.Stage.MADE ? replicaSet.moved() : replicaSet.unmoved());
          }
        });
  }

  /** Has a group finish its move, with everyone told of the map before and after. */
  void finishMove(VnodeId group) {
    nodes.forEach(this::inform);
    orderUntilEnded(group);
    nodes.forEach(this::inform);
  }

  void orderUntilEnded(VnodeId group) {
    for (int tries = 0; replicaSet(group).move() != null; tries++) {
      assertThat(tries).as("tries to finish a move").isLessThan(200);
      ReplicaMove move = requireNonNull(replicaSet(group).move());
      nodes.forEach(node -> order(node, group, move));
      world.runFor(Duration.ofMillis(50));
    }
  }

  /** Whether the group's leader finds all its voters there. */
  boolean hasAllVoters(VnodeId group) {
    RecordingCallback<Boolean> whole = new RecordingCallback<>();
    leader(group).orElseThrow().tell(raft -> raft.checkVoters(group, whole));
    return await(whole).value();
  }

  /** Kills the process. Its peers see their connections close, each at a moment of its own. */
  void kill(RaftMachine node) {
    node.machine().kill();
    for (RaftMachine peer : others(node)) {
      Duration delay = Duration.ofMillis(world.random().nextInt(2, 5));
      world.after(delay, () -> peer.tell(raft -> raft.suspect(node.disk())));
    }
  }

  List<RaftMachine> others(RaftMachine node) {
    return nodes.stream().filter(other -> !other.equals(node)).toList();
  }

  RaftMachine preferred(VnodeId group) {
    return withDisk(replicaSet(group).disks().getFirst());
  }

  RaftMachine withDisk(DiskId disk) {
    return nodes.stream().filter(node -> node.disk().equals(disk)).findFirst().orElseThrow();
  }

  RaftHistory history(VnodeId group) {
    return history(group, replicaSet(group));
  }

  private RaftHistory history(VnodeId group, ReplicaSet known) {
    return recoveredHistories.getOrDefault(known.recovery(), histories.get(group.value()));
  }

  /** The node that leads in the latest term that anyone has led, if it still does. */
  Optional<RaftMachine> leader(VnodeId group) {
    List<DiskId> leaders = history(group).leaders();
    return nodes.stream()
        .filter(node -> node.leads(group) && node.disk().equals(leaders.getLast()))
        .findFirst();
  }

  boolean allAreLed() {
    return groups.stream().allMatch(group -> leader(group).isPresent());
  }

  boolean allAreLedWithout(RaftMachine absent) {
    return groups.stream()
        .allMatch(group -> leader(group).filter(node -> !node.equals(absent)).isPresent());
  }

  boolean allAreLedByPreferred() {
    return groups.stream().allMatch(group -> preferred(group).leads(group));
  }

  <T> RecordingCallback<T> await(RecordingCallback<T> answer) {
    world.runUntil(answer::isGiven);
    return answer;
  }

  /** Commits commands of the given size, each in an entry of its own. */
  void commit(VnodeId group, int count, int bytes) {
    world.runUntil(() -> leader(group).isPresent());
    ReplicaProbe replica = leader(group).orElseThrow().replica(group);
    for (int i = 0; i < count; i++) {
      assertThat(await(replica.proposeOfSize(bytes)).isOk()).isTrue();
    }
  }

  /** Runs until every running replica has applied every command that was acknowledged. */
  void converge(VnodeId group) {
    int acknowledged = history(group).acknowledged();
    world.runUntil(
        () ->
            replicaSet(group).disks().stream()
                .map(this::withDisk)
                .filter(node -> node.machine().isRunning())
                .allMatch(node -> node.replica(group).stateMachine().ids().size() >= acknowledged));
  }
}
