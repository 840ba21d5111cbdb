package dev.keel.broker.raft;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.raft.api.RaftTransport;
import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Carries Raft messages as badly as {@link RaftTransport} allows, or as a story wants. */
final class FaultyRaftTransport {
  record Parcel(DiskId from, DiskId to, VnodeId group, Bytes bytes) {
    RaftRpc message() {
      return RaftEnvelope.CODEC.decode(bytes).message();
    }
  }

  private final World world;
  private final Map<DiskId, RaftMachine> sites = new HashMap<>();
  private final List<Parcel> held = new ArrayList<>();
  private final Set<DiskId> unfit = new HashSet<>();
  private final Set<DiskId> strained = new HashSet<>();
  private Predicate<Parcel> holding = parcel -> false;
  private Duration latency = Duration.ofMillis(1);
  private int troublePercent;
  private long messages;
  private int longestBytes;

  FaultyRaftTransport(World world) {
    this.world = world;
  }

  /** Stands in for gossip, which here reaches everyone at once. */
  void strain(RaftMachine site) {
    strained.add(site.disk());
  }

  boolean isStrained(DiskId disk) {
    return strained.contains(disk);
  }

  boolean isFit(DiskId disk) {
    return !unfit.contains(disk);
  }

  void setFit(RaftMachine site, boolean fit) {
    if (fit) {
      unfit.remove(site.disk());
    } else {
      unfit.add(site.disk());
    }
  }

  void attach(RaftMachine site) {
    sites.put(site.disk(), site);
  }

  void setLatency(Duration oneWay) {
    latency = oneWay;
  }

  /** This share of messages is lost, and as many again are repeated late. */
  void setTrouble(int percent) {
    troublePercent = percent;
  }

  /** Keeps back the messages that match, from now on, in place of those that were kept back. */
  void hold(Predicate<Parcel> which) {
    holding = which;
  }

  void isolate(RaftMachine site) {
    hold(parcel -> parcel.from().equals(site.disk()) || parcel.to().equals(site.disk()));
  }

  void heal() {
    hold(parcel -> false);
  }

  List<Parcel> takeHeld() {
    List<Parcel> taken = List.copyOf(held);
    held.clear();
    return taken;
  }

  long messages() {
    return messages;
  }

  int longestBytes() {
    return longestBytes;
  }

  void send(DiskId from, DiskId to, VnodeId group, Bytes bytes) {
    Parcel parcel = new Parcel(from, to, group, bytes);
    messages++;
    longestBytes = Math.max(longestBytes, bytes.length());
    if (holding.test(parcel)) {
      held.add(parcel);
      return;
    }
    if (world.random().nextInt(100) >= troublePercent) {
      world.after(latency, () -> deliver(parcel));
    }
    if (world.random().nextInt(100) < troublePercent) {
      world.after(Duration.ofMillis(world.random().nextInt(1_000)), () -> deliver(parcel));
    }
  }

  void deliver(Parcel parcel) {
    requireNonNull(sites.get(parcel.to()))
        .tell(raft -> raft.receive(parcel.from(), parcel.group(), parcel.bytes()));
  }
}
