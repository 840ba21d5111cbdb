package dev.keel.broker.cluster;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.access.AccessListStore;
import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.cluster.map.RootCommand;
import dev.keel.broker.cluster.map.RootState;
import dev.keel.broker.liveness.gossip.GossipMessenger;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.raft.api.RoleListener;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.access.AccessToken;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Proposes changes of the cluster map and of the access tokens to the root group, while this broker
 * is the root's leader.
 */
final class ClusterMapWriter implements RoleListener<RootCommand, ClusterMap> {
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
  private static final Failure REVOKED_AT_ONCE =
      Failure.unknown(ErrorCode.CONFLICT, "The token was created, and has been revoked already.");

  private final MemberList members;
  private final ClusterMapStore mapStore;
  private final GossipMessenger gossipMessenger;
  private final AccessListStore accessList;
  private final Deferred tokenPublication;
  private RootState state;
  private Predicate<DiskId> isDispensable = disk -> false;
  private @Nullable Leadership<RootCommand, ClusterMap> leadership;

  ClusterMapWriter(
      Loop loop,
      MemberList members,
      ClusterMapStore mapStore,
      AccessListStore accessList,
      GossipMessenger gossipMessenger) {

    this.members = members;
    this.mapStore = mapStore;
    this.gossipMessenger = gossipMessenger;
    this.accessList = accessList;
    this.tokenPublication = new Deferred(loop, this::publishTokens);
    this.state = new RootState(tokenPublication::request);
  }

  RootState newState() {
    state = new RootState(tokenPublication::request);
    return state;
  }

  /** The last leader may have committed a map and died before it could tell anyone. */
  @Override
  public void lead(Leadership<RootCommand, ClusterMap> won) {
    leadership = won;
    ClusterMap saved = mapStore.current();
    if (saved != null) {
      mapStore.offer(committedMap(saved));
    }
    if (state.mustSkipEpochsIn(won.term())) {
      propose(new RootCommand.SkipEpochs(), Callback.ignore());
    }
  }

  @Override
  public void resign() {
    leadership = null;
    isDispensable = disk -> false;
  }

  void findDispensableDisksWith(Predicate<DiskId> test) {
    isDispensable = test;
  }

  @Override
  public void leaderIs(@Nullable LeaderHint leader) {
    if (leader != null) {
      members.leaderIs(leader);
    }
  }

  /**
   * A broker's entry changes its disk or its address only if the process that it names does not
   * answer a ping: a leader that has just started may not have heard of it by gossip yet.
   */
  void register(ClusterRequest.Register request, Callback<ClusterMap> done) {
    ClusterMap map = mapStore.current();
    if (map == null || leadership == null) {
      done.fail(notLeader());
      return;
    }
    Broker broker = request.broker();
    if (mayHaveBeenRemoved(request, map)) {
      done.refuse(
          ErrorCode.FORBIDDEN,
          "This broker was off the roster when the root was recovered, so stop it. If it is started again, it joins anew.");
      return;
    }
    if (mayBeOfAnotherHistory(request, map)) {
      done.refuse(
          ErrorCode.CONFLICT,
          "This broker's map is not the root's. If that lasts, the cluster has been restored from a backup: start this broker with an empty directory.");
      return;
    }
    Broker holder = map.brokerNamed(broker.id()).orElse(null);
    boolean sameDisk = holder == null || holder.disk().equals(broker.disk());
    var command =
        new RootCommand.RegisterBroker(
            broker, holder == null || sameDisk ? null : holder.disk(), request.startEpoch());
    if (holder == null || (sameDisk && holder.address().equals(broker.address()))) {
      propose(map, command, done);
      return;
    }
    Consumer<Boolean> decide =
        running -> {
          Failure refusal =
              running
                  ? RootState.idTaken(holder)
                  : sameDisk
                      ? null
                      : DiskReplacement.refusalOf(
                          request, holder, map, members::isUp, isDispensable);
          if (refusal != null) {
            done.fail(refusal);
          } else {
            propose(map, command, done);
          }
        };
    if (holder.equals(members.self().broker())) {
      decide.accept(true);
    } else {
      gossipMessenger.findOtherProcess(holder, PING_TIMEOUT, decide);
    }
  }

  /**
   * A disk that has joined unknown to this map may have been left out of a restore, and an empty
   * one whose map is no forebear of this may have taken it from such a disk.
   */
  private static boolean mayBeOfAnotherHistory(ClusterRequest.Register request, ClusterMap map) {
    return !map.hasRecordOf(request.broker().disk())
        && (!request.empty()
            || request.epoch() > map.epoch()
            || map.lacksAJoinOf(request.epoch(), request.roster()));
  }

  /** A recovered root does not know whom the old one removed. */
  private boolean mayHaveBeenRemoved(ClusterRequest.Register request, ClusterMap map) {
    return !request.empty()
        && map.broker(request.broker().disk()).isEmpty()
        && !state.hasTakenOff(request.broker().disk())
        && Era.of(map.epoch()).isAfter(Era.of(request.startEpoch()));
  }

  void raiseFeatureLevel(int level, Callback<ClusterMap> done) {
    propose(new RootCommand.RaiseFeatureLevel(level), done);
  }

  void readMap(Callback<ClusterMap> done) {
    ClusterMap saved = mapStore.current();
    if (saved == null || leadership == null) {
      done.fail(notLeader());
    } else {

      leadership.readIndex(done.delegateFailure(term -> done.ok(committedMap(saved))));
    }
  }

  /** Until something has been committed, the saved map is the initial one. */
  private ClusterMap committedMap(ClusterMap saved) {
    return Objects.requireNonNullElse(state.map(), saved).following(saved.lineage());
  }

  void setDeparture(ClusterRequest.SetDeparture order, Callback<ClusterMap> done) {
    propose(new RootCommand.OrderDeparture(order), done);
  }

  void createToken(ClusterRequest.CreateAccessToken request, Callback<AccessToken> done) {
    if (!accessList.isEnforced()) {
      done.refuse(
          ErrorCode.CONFLICT,
          "The cluster checks no access tokens: start its brokers with --bootstrap-token-file.");
      return;
    }
    propose(
        new RootCommand.CreateToken(request),
        done.delegateFailure(
            map ->
                done.complete(
                    state
                        .tokens()
                        .findByHash(request.hash())
                        .map(Result::ok)
                        .orElse(Result.failed(REVOKED_AT_ONCE)))));
  }

  void revokeToken(ClusterRequest.RevokeAccessToken request, Callback<Done> done) {
    propose(
        new RootCommand.RevokeToken(request),
        done.delegateFailure(
            map -> {
              publishTokens();
              done.ok(Done.DONE);
            }));
  }

  void listTokens(long after, Callback<AccessList.Update> done) {
    readMap(done.delegateFailure(map -> listAllKnown(map, after, done)));
  }

  /** A broker that was away for the root's recovery may have brought back a revocation since. */
  private void listAllKnown(ClusterMap map, long after, Callback<AccessList.Update> done) {
    AccessList.Update unheard = accessList.updateFor(state.tokens().version());
    if (map.root().recovery() == null
        || unheard == null
        || state.tokens().merge(unheard).equals(state.tokens())) {
      done.ok(state.tokens().pageAfter(after));
    } else {
      propose(
          new RootCommand.MergeTokens(unheard),
          done.delegateFailure(next -> listAllKnown(next, after, done)));
    }
  }

  /** Every replica does this, so a change spreads even if its leader dies once it has committed. */
  private void publishTokens() {
    accessList.merge(state.tokens().asUpdate());
  }

  void replaceMap(ClusterMap next, Callback<ClusterMap> done) {
    propose(requireNonNull(mapStore.current()), new RootCommand.ReplaceMap(next), done);
  }

  private void propose(RootCommand command, Callback<ClusterMap> done) {
    ClusterMap saved = mapStore.current();
    if (saved == null) {
      done.fail(notLeader());
    } else {
      propose(saved, command, done);
    }
  }

  private void propose(ClusterMap map, RootCommand command, Callback<ClusterMap> done) {
    if (leadership == null) {
      done.fail(notLeader());
    } else if (isAheadOfTheLog(map)) {
      leadership.propose(
          new RootCommand.Initialize(map),
          done.delegateFailure(begun -> propose(begun, command, done)));
    } else {
      leadership.propose(
          command, done.delegateFailure(next -> mapStore.offer(next, () -> done.ok(next))));
    }
  }

  /**
   * So is the initial map, that of a declared restore, and one whose entry a late rollback has
   * taken back. Brokers would adopt no map before it. Otherwise this leader has been deposed, and
   * can commit nothing.
   */
  private boolean isAheadOfTheLog(ClusterMap saved) {
    ClusterMap logged = state.map();
    return logged == null
        || !logged.lineage().origin().equals(saved.lineage().origin())
        || (logged.epoch() < saved.epoch()
            && !Era.of(saved.epoch()).isAfter(Era.of(logged.epoch())));
  }

  private Failure notLeader() {
    return Failure.notLeader(members.leaderOf(VnodeId.ROOT));
  }
}
