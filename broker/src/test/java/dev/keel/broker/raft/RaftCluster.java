package dev.keel.broker.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Result;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sites that at first all replicate the same groups. Group {@code n} prefers site {@code n}, in
 * rotation.
 */
final class RaftCluster {
  final World world;
  final FaultyRaftTransport transport;
  final List<RaftMachine> sites = new ArrayList<>();
  final List<VnodeId> groups = new ArrayList<>();
  final Map<VnodeId, ReplicaSet> replicaSets = new LinkedHashMap<>();
  private final StorageSettings settings;
  private long epoch;
  private final List<RaftHistory> histories = new ArrayList<>();

  RaftCluster(long seed, int siteCount, int groupCount, StorageSettings settings) {
    world = new World(seed);
    transport = new FaultyRaftTransport(world);
    this.settings = settings;
    for (int i = 0; i < siteCount; i++) {
      addSite();
    }
    for (int i = 0; i < groupCount; i++) {
      groups.add(new VnodeId(i));
      histories.add(new RaftHistory());
      List<DiskId> replicas = new ArrayList<>(sites.stream().map(RaftMachine::disk).toList());
      Collections.rotate(replicas, -i);
      replicaSets.put(groups.getLast(), ReplicaSet.initial(replicas));
    }
  }

  /** Three sites, not yet started. */
  static RaftCluster of(int groupCount) {
    return new RaftCluster(1, 3, groupCount, StorageSettings.TINY);
  }

  /** A site that is in no group, and is not started. */
  RaftMachine addSite() {
    RaftMachine site =
        new RaftMachine(
            world.addMachine("site" + sites.size()),
            new DiskId(100 + sites.size()),
            transport,
            settings);
    sites.add(site);
    transport.attach(site);
    return site;
  }

  RaftCluster startAll() {
    sites.forEach(this::start);
    world.runUntil(this::allAreLed);
    return this;
  }

  void start(RaftMachine site) {
    site.boot();
    groups.forEach(group -> join(site, group));
    for (RaftMachine peer : others(site)) {
      if (peer.machine().isRunning()) {
        peer.tell(raft -> raft.reachable(site.disk()));
        site.tell(raft -> raft.reachable(peer.disk()));
      }
    }
  }

  void join(RaftMachine site, VnodeId group) {
    site.learn(group, site.saved(group).orElse(replicaSet(group)), history(group));
  }

  ReplicaSet replicaSet(VnodeId group) {
    return requireNonNull(replicaSets.get(group));
  }

  /** Orders a move, as the root would. No site knows of it yet. */
  void plan(VnodeId group, @Nullable RaftMachine in, @Nullable RaftMachine out) {
    ReplicaMove move =
        new ReplicaMove(
            ++epoch, in == null ? null : in.disk(), out == null ? null : out.disk(), false);
    replicaSets.put(group, replicaSet(group).with(move));
  }

  void callOff(VnodeId group) {
    replicaSets.put(
        group, replicaSet(group).with(requireNonNull(replicaSet(group).move()).cancel()));
  }

  /** Gives a site the latest map, if it is running. */
  void inform(RaftMachine site) {
    if (site.machine().isRunning()) {
      groups.forEach(group -> site.learn(group, replicaSet(group), history(group)));
    }
  }

  /** Tells a site of a move, and takes note if it answers that the move has ended. */
  void order(RaftMachine site, VnodeId group, ReplicaMove move) {
    site.tell(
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
    sites.forEach(this::inform);
    orderUntilEnded(group);
    sites.forEach(this::inform);
  }

  void orderUntilEnded(VnodeId group) {
    for (int tries = 0; replicaSet(group).move() != null; tries++) {
      assertThat(tries).as("tries to finish a move").isLessThan(200);
      ReplicaMove move = requireNonNull(replicaSet(group).move());
      sites.forEach(site -> order(site, group, move));
      world.runFor(Duration.ofMillis(50));
    }
  }

  /** Whether the group's leader finds all its voters there. */
  boolean isWhole(VnodeId group) {
    RecordingCallback<Boolean> whole = new RecordingCallback<>();
    leader(group).orElseThrow().tell(raft -> raft.checkVoters(group, whole));
    return await(whole).value();
  }

  /** Kills the process. Its peers see their connections close, each at a moment of its own. */
  void kill(RaftMachine site) {
    site.machine().kill();
    for (RaftMachine peer : others(site)) {
      Duration delay = Duration.ofMillis(world.random().nextInt(2, 5));
      world.after(delay, () -> peer.tell(raft -> raft.suspect(site.disk())));
    }
  }

  List<RaftMachine> others(RaftMachine site) {
    return sites.stream().filter(other -> !other.equals(site)).toList();
  }

  RaftMachine preferred(VnodeId group) {
    return withDisk(replicaSet(group).disks().getFirst());
  }

  RaftMachine withDisk(DiskId disk) {
    return sites.stream().filter(site -> site.disk().equals(disk)).findFirst().orElseThrow();
  }

  RaftHistory history(VnodeId group) {
    return histories.get(group.value());
  }

  /** The site that leads in the latest term that anyone has led, if it still does. */
  Optional<RaftMachine> leader(VnodeId group) {
    List<DiskId> leaders = history(group).leaders();
    return sites.stream()
        .filter(site -> site.leads(group) && site.disk().equals(leaders.getLast()))
        .findFirst();
  }

  boolean allAreLed() {
    return groups.stream().allMatch(group -> leader(group).isPresent());
  }

  boolean allAreLedWithout(RaftMachine absent) {
    return groups.stream()
        .allMatch(group -> leader(group).filter(site -> !site.equals(absent)).isPresent());
  }

  boolean allAreLedByPreferred() {
    return groups.stream().allMatch(group -> preferred(group).leads(group));
  }

  <T> RecordingCallback<T> await(RecordingCallback<T> answer) {
    world.runUntil(answer::isGiven);
    return answer;
  }

  /** Commits notes of the given size, each in an entry of its own. */
  void commit(VnodeId group, int count, int bytes) {
    world.runUntil(() -> leader(group).isPresent());
    ReplicaProbe seat = leader(group).orElseThrow().seat(group);
    for (int i = 0; i < count; i++) {
      assertThat(await(seat.proposeOfSize(bytes)).isOk()).isTrue();
    }
  }

  /** Runs until every running replica has applied every note that was acknowledged. */
  void converge(VnodeId group) {
    int acknowledged = history(group).acknowledged();
    world.runUntil(
        () ->
            replicaSet(group).disks().stream()
                .map(this::withDisk)
                .filter(site -> site.machine().isRunning())
                .allMatch(site -> site.seat(group).notebook().ids().size() >= acknowledged));
  }
}
