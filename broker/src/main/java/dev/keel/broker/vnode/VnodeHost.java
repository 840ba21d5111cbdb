package dev.keel.broker.vnode;

import dev.keel.broker.cluster.Membership;
import dev.keel.broker.limits.RequestWaits;
import dev.keel.broker.monitoring.StateMetrics;
import dev.keel.broker.raft.RaftHost;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.raft.api.RoleListener;
import dev.keel.broker.root.RootReplica;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request.FindLeader;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.Deferred;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts and stops this broker's Raft replicas, and dispatches each request to its vnode's leader.
 */
public final class VnodeHost {

  private static final Duration PREDECESSOR_WATCH_TIME = Duration.ofSeconds(1);

  private final ControlContext context;
  private final RaftHost raft;
  private final Membership membership;
  private final LocalLeaderTable leaders;
  private final RootReplica root;
  private final VnodeRecoverer recoverer;
  private final LedVnodeSampler sampler;
  private final Map<VnodeId, VnodeLeader> led = new HashMap<>();
  private final Map<VnodeId, VnodeRoleListener> replicas = new LinkedHashMap<>();

  /** The children of splits that this disk is to host, but has no state for yet. */
  private final Set<VnodeId> awaitingHandover = new HashSet<>();

  private final Deferred takingHandovers;

  public VnodeHost(
      ControlContext context,
      RaftHost raft,
      Membership membership,
      RootReplica root,
      VnodeRecoverer recoverer,
      StateMetrics metrics) {
    this.root = root;
    this.recoverer = recoverer;
    this.context = context;
    this.raft = raft;
    this.membership = membership;
    this.leaders =
        new LocalLeaderTable(
            context.loop(), context.events(), () -> context.view().get().inMinority());
    this.sampler = new LedVnodeSampler(context, led, metrics);
    this.takingHandovers = new Deferred(context.loop(), this::takeHandovers);
  }

  /** Runs exactly the replicas that the cluster map assigns to this disk. */
  public void host(ClusterMap map) {

    awaitingHandover.clear();
    map.ring().vnodes().stream()
        .filter(this::mayBeHandedOver)
        .map(Vnode::id)
        .filter(child -> !raft.hasLog(child))
        .forEach(awaitingHandover::add);
    map.replicaSets()
        .forEach(
            (group, replicaSet) -> {
              if (!raft.update(group, replicaSet)) {
                awaitingHandover.remove(group);
              } else if (!awaitingHandover.contains(group)) {
                start(group, replicaSet);
              }
            });
    replicas.keySet().removeIf(vnode -> !raft.hosts(vnode));
    replicas.values().forEach(VnodeRoleListener::advanceSplit);
    takingHandovers.request();
  }

  private boolean mayBeHandedOver(Vnode vnode) {
    ReplicaSet replicaSet = vnode.replicaSet();
    return vnode.parent() != null
        || (replicaSet.seeded()
            && replicaSet.recovery() == null
            && replicaSet.replicas().contains(ReplicaIncarnation.initial(context.self())));
  }

  /** Starts each child from the state that its parent's replica here has handed over. */
  private void takeHandovers() {
    for (VnodeRoleListener parent : List.copyOf(replicas.values())) {
      SplitHandover handover = parent.state.handover();
      if (handover == null) {
        continue;
      }
      membership.offerMap(handover.map());
      if (awaitingHandover.remove(handover.child())) {
        ReplicaSet replicaSet =
            context.router().ring().find(handover.child()).orElseThrow().replicaSet();
        raft.seed(
            handover.child(),
            replicaSet,
            handover.term(),
            handover.logTerm(),
            handover.admissions(),
            handover.snapshot());
        start(handover.child(), replicaSet);
      }
    }
  }

  /**
   * Takes a Raft message from a peer. Once a split is complete, a replica that has missed it starts
   * empty, as soon as a leader or candidate turns to it.
   */
  public void receive(DiskId from, VnodeId group, Bytes message) {
    if (awaitingHandover.contains(group)) {
      takeHandovers(); // One may have come earlier in this turn.
    }
    if (awaitingHandover.contains(group)) {
      Vnode child = context.router().ring().find(group).orElseThrow();
      if (child.parent() == null && RaftHost.isRequest(message)) {
        awaitingHandover.remove(group);
        start(group, child.replicaSet());
      }
    }
    raft.receive(from, group, message);
  }

  /**
   * The maps that ordered the splits in the Raft logs here, which this broker may never have had.
   */
  public List<ClusterMap> mapsOfLoggedSplits() {
    Stream<ClusterMap> applied =
        replicas.values().stream()
            .flatMap(replica -> Stream.ofNullable(replica.state.handover()))
            .map(SplitHandover::map);
    Stream<ClusterMap> unapplied =
        replicas.keySet().stream()
            .flatMap(raft::unappliedCommands)
            .map(Codec.of(VnodeCommand.class)::decode)
            .flatMap(
                command ->
                    command instanceof VnodeCommand.Split split
                        ? Stream.of(split.map())
                        : Stream.empty());
    return Stream.concat(applied, unapplied).toList();
  }

  private boolean hostsOrAwaits(VnodeId vnode) {
    return raft.hosts(vnode) || awaitingHandover.contains(vnode);
  }

  /**
   * Runs {@code then} once the groups that a broker led are served again, or in half a second at
   * most.
   */
  public void afterElections(DiskId failed, Runnable then) {
    Gather.<VnodeId, Done>each(
        leaders.ledBy(failed),
        (vnode, over) -> leaders.awaitLeader(vnode, () -> awaitLocalLeader(vnode, over)),
        all -> then.run());
  }

  private void awaitLocalLeader(VnodeId vnode, Callback<Done> done) {
    if (!vnode.equals(VnodeId.ROOT) && leaders.of(vnode) != null && mayBecomeLeader(vnode)) {
      leaders.awaitLeader(vnode, () -> done.ok(Done.DONE));
    } else {
      done.ok(Done.DONE);
    }
  }

  /** The silent disks for which a Raft group or a seal here is waiting, by the restart rule. */
  public Stream<DiskId> awaitedDisks() {
    return Stream.concat(
        raft.awaitedDisks().values().stream().flatMap(List::stream),
        led.values().stream().flatMap(leader -> leader.awaitedDisks().stream()));
  }

  public void sampleMetrics(Runnable done) {
    sampler.sample(done);
  }

  public void findLeader(FindLeader request, Callback<FindLeader.Found> done) {
    if (hostsOrAwaits(request.vnode())) {
      leaders.find(
          request,
          done.delegateFailure(
              leader -> done.ok(new FindLeader.Found(leader, hintsOf(request.sameLeader())))));
    } else {
      done.fail(Failure.notLeader(null));
    }
  }

  /**
   * About how many ranges, topics or groups the request will look at, or one if this broker will
   * not serve it.
   */
  public int itemsOf(VnodeRequest<?> request) {
    VnodeLeader here = led.isEmpty() ? null : led.get(request.vnodeIn(context.router().ring()));
    return here == null ? 1 : here.itemsOf(request);
  }

  public void handle(VnodeRequest<?> request, Consumer<Notice> reply, Callback<?> done) {
    handle(request, reply, RequestWaits.MAX_LEADER_WAITS, done);
  }

  /** Members learn of a new leader a moment before it serves, so their heartbeats wait for it. */
  public void onHeartbeat(
      Heartbeat heartbeat, Consumer<Notice> reply, Callback<Heartbeat.Behind> done) {
    onHeartbeat(heartbeat, reply, RequestWaits.MAX_LEADER_WAITS, done);
  }

  private void onHeartbeat(
      Heartbeat heartbeat, Consumer<Notice> reply, int waitsLeft, Callback<Heartbeat.Behind> done) {
    Heartbeat.Behind behind = onHeartbeat(heartbeat, reply);
    Optional<VnodeId> changing =
        behind.memberRefs().stream().map(this::vnodeOf).filter(this::mayBecomeLeader).findFirst();
    if (changing.isPresent() && waitsLeft > 0) {
      leaders.awaitLeader(changing.get(), () -> onHeartbeat(heartbeat, reply, waitsLeft - 1, done));
    } else {
      done.ok(behind);
    }
  }

  private VnodeId vnodeOf(MemberRef memberRef) {
    return context.router().ring().ownerOf(memberRef.group().value());
  }

  /**
   * A replica that reaches no other can neither win an election nor hear who did. A request that
   * waited here would only be late at the leader that the others have elected.
   */
  private boolean mayLearnOfLeader(VnodeId vnode) {
    if (!hostsOrAwaits(vnode)) {
      return false;
    }
    List<DiskId> others =
        context.router().ring().find(vnode).stream()
            .flatMap(hosted -> hosted.replicas().stream())
            .filter(disk -> !disk.equals(context.self()))
            .toList();
    return others.isEmpty() || !others.stream().allMatch(membership.connections()::isDown);
  }

  private boolean mayBecomeLeader(VnodeId vnode) {
    LeaderHint hint = leaders.of(vnode);
    return mayLearnOfLeader(vnode)
        && !led.containsKey(vnode)
        && (hint == null || hint.leader().equals(context.self()));
  }

  private Heartbeat.Behind onHeartbeat(Heartbeat heartbeat, Consumer<Notice> reply) {
    List<MemberRef> behind = new ArrayList<>();
    for (Heartbeat.Beat beat : heartbeat.beats()) {
      VnodeLeader leader = led.get(vnodeOf(beat.memberRef()));
      if (leader == null || !leader.coordinator().onHeartbeat(beat, reply)) {
        behind.add(beat.memberRef());
      }
    }
    return new Heartbeat.Behind(behind);
  }

  private void handle(
      VnodeRequest<?> request, Consumer<Notice> reply, int waitsLeft, Callback<?> done) {
    Ring ring = context.router().ring();
    VnodeId vnode = request.vnodeIn(ring);
    VnodeLeader here = led.get(vnode);
    LeaderHint hint = leaders.of(vnode);
    if (here != null && request.lastHash() <= here.lastHash()) {
      here.handle(request, reply, done);
    } else if (here != null) {
      done.fail(redirectTo(ring.at(request.lastHash()).id()));
    } else if (hint != null && !hint.leader().equals(context.self())) {
      done.fail(Failure.notLeader(hint));
    } else if (mayLearnOfLeader(vnode) && waitsLeft > 0) {
      leaders.awaitLeader(vnode, () -> handle(request, reply, waitsLeft - 1, done));
    } else {
      done.fail(raft.hosts(vnode) ? Failure.notLeader(null) : redirectTo(vnode));
    }
  }

  /**
   * Names the vnode even if its leader is not known, since a caller that chose another vnode learns
   * of a split that way. A hint of no term replaces no other.
   */
  private Failure redirectTo(VnodeId vnode) {
    LeaderHint hint = context.router().lastKnown(vnode);
    return Failure.notLeader(
        hint != null
            ? hint
            : context
                .router()
                .ring()
                .find(vnode)
                .map(owner -> new LeaderHint(vnode, Term.NONE, owner.replicas().getFirst()))
                .orElse(null));
  }

  /** Uses the local replica's leader where there is one, and otherwise gossip. */
  private List<LeaderHint> hintsOf(List<VnodeId> vnodes) {
    return vnodes.stream()
        .map(vnode -> raft.hosts(vnode) ? leaders.of(vnode) : context.router().lastKnown(vnode))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private void start(VnodeId group, ReplicaSet replicaSet) {
    if (group.equals(VnodeId.ROOT)) {
      root.start(replicaSet, leaders.watching(group, root));
    } else {
      if (raft.awaitsRecovery(group, replicaSet)) {
        recoverer.begin(context, raft, group, replicaSet);
      }
      VnodeRoleListener vnodeRoleListener = new VnodeRoleListener(group);
      replicas.put(group, vnodeRoleListener);
      raft.start(
          group,
          replicaSet,
          Codec.of(VnodeCommand.class),
          vnodeRoleListener.state,
          leaders.watching(group, vnodeRoleListener));
    }
  }

  /**
   * The previous leader may have been a writer too. Detecting its failure takes a connection's
   * whole timeout, so that starts before any client asks.
   */
  private void watchPredecessor(DiskId predecessor) {
    context.replicas().watch(predecessor);
    context.loop().schedule(PREDECESSOR_WATCH_TIME, () -> context.replicas().unwatch(predecessor));
  }

  private final class VnodeRoleListener implements RoleListener<VnodeCommand, Done> {
    final VnodeId vnode;
    final VnodeState state = new VnodeState(context.metadata(), takingHandovers::request);
    @Nullable DiskId predecessor;
    @Nullable VnodeSplitter splitter;
    @Nullable Runnable stopRecovery;

    VnodeRoleListener(VnodeId vnode) {
      this.vnode = vnode;
    }

    @Override
    public void lead(Leadership<VnodeCommand, Done> leadership) {
      if (state.isRecovering()) {
        stopRecovery =
            recoverer.finish(
                context,
                vnode,
                leadership,
                state,
                () -> {
                  stopRecovery = null;
                  lead(leadership);
                  leaders.wake(vnode);
                });
        return;
      }
      if (state.mustSkipCountersIn(leadership.term())) {
        skipCounters(leadership);
        return;
      }
      VnodeLeader leader = serve(leadership);
      if (predecessor != null && context.replicas().isDown(predecessor)) {
        leader.takeOverFrom(predecessor);
      } else if (predecessor != null) {
        askPredecessor(predecessor, leader);
      }
      splitter =
          new VnodeSplitter(
              context,
              vnode,
              leadership,
              state,
              () -> raft.admissionsOf(vnode),
              this::stopServing,
              () -> {
                serve(leadership).coordinator().afterHandover();
                leaders.wake(vnode);
              });
      advanceSplit();
    }

    /** A term's first command fails only with the term, and then the next leader does this. */
    private void skipCounters(Leadership<VnodeCommand, Done> leadership) {
      leadership.propose(
          new VnodeCommand.SkipCounters(),
          Callback.of(
              skipped -> {
                lead(leadership);
                leaders.wake(vnode);
              },
              deposed -> {}));
    }

    void advanceSplit() {
      if (splitter != null) {
        splitter.advance();
      }
    }

    private VnodeLeader serve(Leadership<VnodeCommand, Done> leadership) {
      VnodeLeader leader = new VnodeLeader(context, raft, vnode, leadership, state, sampler.lag());
      led.put(vnode, leader);
      return leader;
    }

    private void stopServing() {
      Optional.ofNullable(led.remove(vnode)).ifPresent(VnodeLeader::resign);
    }

    /**
     * An election can end before the connection to a failed leader does, so only an answer shows a
     * handover.
     */
    private void askPredecessor(DiskId former, VnodeLeader leader) {
      context
          .replicas()
          .call(
              former,
              new DataRequest.ReadClock(),
              answer -> {
                if (!leader.equals(led.get(vnode))) {
                  return;
                }
                if (answer instanceof Result.Ok) {
                  leader.coordinator().afterHandover();
                } else {
                  leader.takeOverFrom(former);
                }
              });
    }

    @Override
    public void resign() {
      Optional.ofNullable(stopRecovery).ifPresent(Runnable::run);
      Optional.ofNullable(splitter).ifPresent(VnodeSplitter::resign);
      stopRecovery = null;
      splitter = null;
      stopServing();
    }

    @Override
    public void leaderIs(@Nullable LeaderHint leader) {
      if (leader != null) {
        membership.leaderIs(leader);
        predecessor = leader.leader().equals(context.self()) ? predecessor : leader.leader();
      } else if (predecessor != null) {
        watchPredecessor(predecessor);
      }
    }
  }
}
