package dev.keel.broker.vnode;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.cluster.Membership;
import dev.keel.broker.cluster.RootCommand;
import dev.keel.broker.raft.Leadership;
import dev.keel.broker.raft.RaftHost;
import dev.keel.broker.raft.RoleListener;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request.FindLeader;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.protocol.wire.VnodeRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts this broker's replicas, and gives each request to the leader that it is for. */
public final class Vnodes {
  /** How often a request is held for news of a leader, before it is sent back. */
  private static final int HOLDS = 3;

  private final ControlContext context;
  private final RaftHost raft;
  private final Membership membership;
  private final Leaders leaders;
  private final Set<VnodeId> started = new HashSet<>();
  private final Map<VnodeId, VnodeLeader> led = new HashMap<>();

  public Vnodes(ControlContext context, RaftHost raft, Membership membership) {
    this.context = context;
    this.raft = raft;
    this.membership = membership;
    this.leaders = new Leaders(context.loop());
  }

  /**
   * Starts the replicas that the map gives this disk. An empty disk is in no map, so it has none.
   */
  public void host(ClusterMap map) {
    if (isNewHere(VnodeId.ROOT, map.root())) {
      raft.start(
          VnodeId.ROOT,
          map.root(),
          Codec.of(RootCommand.class),
          membership.rootState(),
          leaders.watching(VnodeId.ROOT, membership.rootListener()));
    }
    for (Vnode vnode : map.ring().vnodes()) {
      if (isNewHere(vnode.id(), vnode.replicas())) {
        Replica replica = new Replica(vnode.id());
        raft.start(
            vnode.id(),
            vnode.replicas(),
            Codec.of(VnodeCommand.class),
            replica.state,
            leaders.watching(vnode.id(), replica));
      }
    }
  }

  public void findLeader(FindLeader request, Callback<LeaderHint> done) {
    if (started.contains(request.vnode())) {
      leaders.find(request, done);
    } else {
      done.fail(Failure.notLeader(null));
    }
  }

  public void handle(VnodeRequest<?> request, Consumer<Notice> reply, Callback<?> done) {
    handle(request.vnodeIn(context.router().ring()), request, reply, HOLDS, done);
  }

  public Heartbeat.Behind hear(Heartbeat heartbeat, Consumer<Notice> reply) {
    List<Seat> behind = new ArrayList<>();
    for (Heartbeat.Beat beat : heartbeat.beats()) {
      VnodeLeader leader = led.get(context.router().ring().ownerOf(beat.seat().group().value()));
      if (leader == null || !leader.coordinator().hear(beat, reply)) {
        behind.add(beat.seat());
      }
    }
    return new Heartbeat.Behind(behind);
  }

  private void handle(
      VnodeId vnode,
      VnodeRequest<?> request,
      Consumer<Notice> reply,
      int holdsLeft,
      Callback<?> done) {
    VnodeLeader here = led.get(vnode);
    LeaderHint hint = leaders.of(vnode);
    if (here != null) {
      here.handle(request, reply, done);
    } else if (hint != null && !hint.leader().equals(context.self())) {
      done.fail(Failure.notLeader(hint));
    } else if (started.contains(vnode) && holdsLeft > 0) {
      leaders.afterNews(vnode, () -> handle(vnode, request, reply, holdsLeft - 1, done));
    } else {
      done.fail(Failure.notLeader(null));
    }
  }

  private boolean isNewHere(VnodeId vnode, List<DiskId> replicas) {
    return replicas.contains(context.self()) && started.add(vnode);
  }

  private final class Replica implements RoleListener<VnodeCommand, Done> {
    final VnodeId vnode;
    final VnodeState state = new VnodeState();

    Replica(VnodeId vnode) {
      this.vnode = vnode;
    }

    @Override
    public void lead(Leadership<VnodeCommand, Done> leadership) {
      led.put(vnode, new VnodeLeader(context, vnode, leadership, state));
    }

    @Override
    public void resign() {
      requireNonNull(led.remove(vnode)).resign();
    }

    @Override
    public void leaderIs(@Nullable LeaderHint leader) {
      if (leader != null) {
        membership.leaderIs(leader);
      }
    }
  }
}
