package dev.keel.broker.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Sites that all replicate the same groups. Group {@code n} prefers site {@code n}, in rotation.
 */
final class RaftCluster {
  final World world;
  final Wires wires;
  final List<Site> sites = new ArrayList<>();
  final List<VnodeId> groups = new ArrayList<>();
  private final List<History> histories = new ArrayList<>();

  RaftCluster(long seed, int siteCount, int groupCount, StorageSettings settings) {
    world = new World(seed);
    wires = new Wires(world);
    for (int i = 0; i < siteCount; i++) {
      sites.add(new Site(world.addMachine("site" + i), new DiskId(100 + i), wires, settings));
      wires.attach(sites.getLast());
    }
    for (int i = 0; i < groupCount; i++) {
      groups.add(new VnodeId(i));
      histories.add(new History());
    }
  }

  /** Three sites, not yet started. */
  static RaftCluster of(int groupCount) {
    return new RaftCluster(1, 3, groupCount, StorageSettings.TINY);
  }

  RaftCluster startAll() {
    sites.forEach(this::start);
    world.runUntil(this::allAreLed);
    return this;
  }

  void start(Site site) {
    site.boot();
    groups.forEach(group -> join(site, group));
    for (Site peer : others(site)) {
      if (peer.machine().isRunning()) {
        peer.tell(raft -> raft.reachable(site.disk()));
        site.tell(raft -> raft.reachable(peer.disk()));
      }
    }
  }

  void join(Site site, VnodeId group) {
    List<DiskId> replicas = new ArrayList<>(sites.stream().map(Site::disk).toList());
    Collections.rotate(replicas, -group.value());
    site.join(group, replicas, history(group));
  }

  /** Kills the process. Its peers see their connections close, each at a moment of its own. */
  void kill(Site site) {
    site.machine().kill();
    for (Site peer : others(site)) {
      Duration delay = Duration.ofMillis(world.random().nextInt(2, 5));
      world.after(delay, () -> peer.tell(raft -> raft.suspect(site.disk())));
    }
  }

  List<Site> others(Site site) {
    return sites.stream().filter(other -> !other.equals(site)).toList();
  }

  Site preferred(VnodeId group) {
    return sites.get(group.value() % sites.size());
  }

  History history(VnodeId group) {
    return histories.get(group.value());
  }

  /** The site that leads in the latest term that anyone has led, if it still does. */
  Optional<Site> leader(VnodeId group) {
    List<DiskId> leaders = history(group).leaders();
    return sites.stream()
        .filter(site -> site.leads(group) && site.disk().equals(leaders.getLast()))
        .findFirst();
  }

  boolean allAreLed() {
    return groups.stream().allMatch(group -> leader(group).isPresent());
  }

  boolean allAreLedWithout(Site absent) {
    return groups.stream()
        .allMatch(group -> leader(group).filter(site -> !site.equals(absent)).isPresent());
  }

  boolean allAreLedByPreferred() {
    return groups.stream().allMatch(group -> preferred(group).leads(group));
  }

  <T> Answer<T> await(Answer<T> answer) {
    world.runUntil(answer::isGiven);
    return answer;
  }

  /** Commits notes of the given size, each in an entry of its own. */
  void commit(VnodeId group, int count, int bytes) {
    world.runUntil(() -> leader(group).isPresent());
    Seat seat = leader(group).orElseThrow().seat(group);
    for (int i = 0; i < count; i++) {
      assertThat(await(seat.proposeOfSize(bytes)).isOk()).isTrue();
    }
  }

  /** Runs until every running site has applied every note that was acknowledged. */
  void converge(VnodeId group) {
    int acknowledged = history(group).acknowledged();
    world.runUntil(
        () ->
            sites.stream()
                .filter(site -> site.machine().isRunning())
                .allMatch(site -> site.seat(group).notebook().ids().size() >= acknowledged));
  }
}
