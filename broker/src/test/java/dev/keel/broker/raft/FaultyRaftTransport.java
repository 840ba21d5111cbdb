package dev.keel.broker.raft;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.raft.api.DiskFacts;
import dev.keel.broker.raft.api.RaftTransport;
import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.RaftRpc;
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
final class FaultyRaftTransport implements DiskFacts {
  record Packet(DiskId from, DiskId to, VnodeId group, Bytes bytes) {
    RaftRpc message() {
      return RaftEnvelope.CODEC.decode(bytes).message();
    }
  }

  private final World world;
  private final Map<DiskId, RaftMachine> nodes = new HashMap<>();
  private final List<Packet> held = new ArrayList<>();
  private final Set<DiskId> unfit = new HashSet<>();
  private final Set<DiskId> slow = new HashSet<>();
  private final Set<DiskId> givenUp = new HashSet<>();
  private Predicate<Packet> holding = packet -> false;
  private Duration latency = Duration.ofMillis(1);
  private int troublePercent;
  private long messages;
  private int longestBytes;

  FaultyRaftTransport(World world) {
    this.world = world;
  }

  /** Stands in for gossip, which here reaches everyone at once. */
  void markSlow(RaftMachine node) {
    slow.add(node.disk());
  }

  void giveUp(RaftMachine node) {
    givenUp.add(node.disk());
  }

  @Override
  public boolean countsAsEmpty(DiskId disk) {
    return givenUp.contains(disk);
  }

  @Override
  public boolean isOnlyDegraded(DiskId disk) {
    return false;
  }

  @Override
  public boolean isSlow(DiskId disk) {
    return slow.contains(disk);
  }

  @Override
  public boolean isFit(DiskId disk) {
    return !unfit.contains(disk);
  }

  void setFit(RaftMachine node, boolean fit) {
    if (fit) {
      unfit.remove(node.disk());
    } else {
      unfit.add(node.disk());
    }
  }

  void attach(RaftMachine node) {
    nodes.put(node.disk(), node);
  }

  void setLatency(Duration oneWay) {
    latency = oneWay;
  }

  /** This share of messages is lost, and as many again are repeated late. */
  void setTrouble(int percent) {
    troublePercent = percent;
  }

  /** Keeps back the messages that match, from now on, in place of those that were kept back. */
  void hold(Predicate<Packet> which) {
    holding = which;
  }

  void isolate(RaftMachine node) {
    hold(packet -> packet.from().equals(node.disk()) || packet.to().equals(node.disk()));
  }

  void heal() {
    hold(packet -> false);
  }

  List<Packet> takeHeld() {
    List<Packet> taken = List.copyOf(held);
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
    Packet packet = new Packet(from, to, group, bytes);
    messages++;
    longestBytes = Math.max(longestBytes, bytes.length());
    if (holding.test(packet)) {
      held.add(packet);
      return;
    }
    if (world.random().nextInt(100) >= troublePercent) {
      world.after(latency, () -> deliver(packet));
    }
    if (world.random().nextInt(100) < troublePercent) {
      world.after(Duration.ofMillis(world.random().nextInt(1_000)), () -> deliver(packet));
    }
  }

  void deliver(Packet packet) {
    requireNonNull(nodes.get(packet.to()))
        .tell(raft -> raft.receive(packet.from(), packet.group(), packet.bytes()));
  }
}
