package dev.keel.broker.liveness.gossip;

import dev.keel.broker.access.AccessListStore;
import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.identity.GivenUpDisks;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.GossipMessage;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Puts this broker's beliefs into messages, and takes in what the messages of others say. */
public final class GossipMessenger {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final MemberList members;
  private final ClusterMapStore saved;
  private final AccessListStore accessList;
  private final GivenUpDisks givenUp;
  private final TimedCalls calls;
  private final List<Address> seeds;
  private final DiskHistory history;

  private final BooleanSupplier hasPassedCheck;
  private final Runnable onFenced;
  private boolean pulling;
  private boolean pullingTokens;
  private long messagesHeard;

  public GossipMessenger(
      MemberList members,
      ClusterMapStore saved,
      AccessListStore accessList,
      GivenUpDisks givenUp,
      TimedCalls calls,
      List<Address> seeds,
      DiskHistory history,
      BooleanSupplier hasPassedCheck,
      Runnable onFenced) {
    this.onFenced = onFenced;
    this.hasPassedCheck = hasPassedCheck;
    this.seeds = seeds;
    this.history = history;

    this.accessList = accessList;
    this.members = members;
    this.saved = saved;
    this.givenUp = givenUp;
    this.calls = calls;
  }

  /** Trades news with a broker, and answers whether that very disk replied in time. */
  public void ping(Broker peer, Duration patience, Consumer<Boolean> reached) {
    ping(peer, patience, reached, () -> {});
  }

  /** The same, and runs {@code late} if that disk replies after all. Its news is then dropped. */
  public void ping(Broker peer, Duration patience, Consumer<Boolean> reached, Runnable late) {
    ping(peer, Bytes.EMPTY, patience, reached, late);
  }

  /** A ping that also tests whether the path carries full packets, both ways. */
  void probe(Broker peer, Duration patience, Consumer<Boolean> reached) {
    ping(peer, calls.padProbe(peer.address()), patience, reached, () -> {});
  }

  private void ping(
      Broker peer, Bytes padding, Duration patience, Consumer<Boolean> reached, Runnable late) {
    calls.call(
        peer.address(),
        new ClusterRequest.Ping(newsFor(peer.disk()).paddedWith(padding)),
        patience,
        reply -> reached.accept(isFrom(peer, reply.then(gossip -> hear(gossip, peer.address())))),
        reply -> {
          if (isFrom(peer, reply)) {
            late.run();
          }
        });
  }

  /** Answers whether that very disk has saved all the revocations that this broker knows. */
  public void tellRevocations(Broker peer, Consumer<Boolean> heard) {
    AccessList list = accessList.current();
    call(
        peer.address(),
        new ClusterRequest.Ping(gossip(List.of(), List.of()).with(list.pageAfter(list.created()))),
        PATIENCE,
        reply ->
            heard.accept(
                isFrom(peer, reply)
                    && reply instanceof Result.Ok<GossipMessage>(var answer)
                    && Objects.equals(answer.cluster(), saved.cluster())
                    && !Objects.requireNonNullElse(answer.accessVersion(), AccessList.Version.NONE)
                        .lacksRevocationsOf(list.version())));
  }

  private static boolean isFrom(Broker peer, Result<GossipMessage> reply) {
    return reply instanceof Result.Ok<GossipMessage>(var gossip)
        && gossip.sender().disk().equals(peer.disk());
  }

  /**
   * Answers whether a process other than this one runs as that broker: its disk, at its address.
   */
  public void findOtherProcess(Broker entry, Duration patience, Consumer<Boolean> running) {
    call(
        entry.address(),
        new ClusterRequest.Ping(gossip(List.of(), List.of())),
        patience,
        result ->
            running.accept(
                result instanceof Result.Ok<GossipMessage>(var reply)
                    && reply.sender().disk().equals(entry.disk())
                    && reply.sender().address().equals(entry.address())
                    && !reply.sender().boot().equals(history.boot())));
  }

  /** The wait, or twice that while many peers answer late. */
  public Duration doubleIfSlow(Duration patience) {
    return calls.stretch(patience, 1);
  }

  /** How many messages have come from other brokers of this cluster. */
  public long messagesHeard() {
    return messagesHeard;
  }

  /** Trades news with whoever is at an address. */
  void hail(Address address, Callback<GossipMessage> done) {
    call(address, new ClusterRequest.Ping(gossip(List.of(), List.of())), PATIENCE, done);
  }

  /** Trades all that each side believes. */
  void exchange(Address address, Callback<GossipMessage> done) {
    call(address, new ClusterRequest.Exchange(everything()), PATIENCE, done);
  }

  /** An exchange that is refused by any broker that already has a cluster. */
  public void canvass(Address address, Callback<GossipMessage> done) {
    call(address, new ClusterRequest.PreInitExchange(everything()), PATIENCE, done);
  }

  /** Only {@link #tellRevocations} pings with tokens, and counts on their being saved. */
  public void answerPing(GossipMessage gossip, Callback<GossipMessage> done) {
    var reply =
        hear(gossip)
            .map(heard -> withWhatIsLackedBy(heard, newsFor(heard.sender().disk())))
            .map(news -> news.paddedWith(gossip.padding()));
    if (gossip.accessUpdate() == null) {
      done.complete(reply);
    } else {
      accessList.afterSave(() -> done.complete(reply));
    }
  }

  public Result<GossipMessage> answerExchange(GossipMessage gossip) {
    return hear(gossip).map(heard -> withWhatIsLackedBy(heard, everything()));
  }

  private void call(
      Address address,
      ClusterRequest<GossipMessage> request,
      Duration patience,
      Callback<GossipMessage> done) {
    calls.call(
        address,
        request,
        patience,
        reply -> done.complete(reply.then(gossip -> hear(gossip, address))));
  }

  /** A broker always learns what is believed of it, so that it can refute it in its reply. */
  private GossipMessage newsFor(DiskId listener) {
    List<MemberState> memberStates =
        Stream.concat(members.tellMemberStates().stream(), Stream.ofNullable(members.of(listener)))
            .toList();
    return gossip(memberStates, members.tellLeaders());
  }

  private GossipMessage everything() {
    return gossip(members.all(), members.leaders());
  }

  private GossipMessage gossip(List<MemberState> memberStates, List<LeaderHint> leaders) {
    return new GossipMessage(
        saved.cluster(),
        saved.epoch(),
        members.self(),
        memberStates,
        leaders,
        accessList.version(),
        null,
        hasPassedCheck.getAsBoolean(),
        Bytes.EMPTY,
        givenUp.digest(),
        List.of());
  }

  /**
   * The reply carries what the caller's lists lack. So a broker that wakes or restarts has every
   * revocation that a peer knows as soon as that peer has answered it once.
   */
  private GossipMessage withWhatIsLackedBy(GossipMessage heard, GossipMessage reply) {
    return Objects.equals(heard.cluster(), reply.cluster())
        ? reply
            .with(accessList.updateFor(heard.accessVersion()))
            .withGivenUp(heard.givenUpDigest() == givenUp.digest() ? List.of() : givenUp.all())
        : reply;
  }

  private Result<GossipMessage> hear(GossipMessage gossip) {
    return hear(gossip, gossip.sender().address());
  }

  /**
   * Rumors pass only within one cluster, or among brokers that have none. Otherwise a new broker
   * with a seed in each of two clusters would carry the members of one into the other.
   *
   * @param from the address that was called, which may be another name for the sender's
   */
  private Result<GossipMessage> hear(GossipMessage gossip, Address from) {
    ClusterId ours = saved.cluster();
    ClusterId theirs = gossip.cluster();
    if (givenUp.contains(gossip.sender().disk())) {
      // Only its whereabouts are of use. Its map and its leaders may be of a lost history.
      members.hear(gossip.sender());
      return Result.ok(gossip);
    }
    if (Objects.equals(ours, theirs)) {
      messagesHeard += gossip.sender().disk().equals(members.self().broker().disk()) ? 0 : 1;
      members.meet(gossip.sender());
      saved.hear(gossip.sender().disk(), gossip.epoch());
      gossip.memberStates().forEach(members::hear);
      if (isOnRoster(gossip.sender())) {
        gossip.leaders().forEach(members::hear);
        hearOfTokens(gossip);
        givenUp.add(gossip.givenUp(), Callback.ignore());
      } else if (gossip.checked() && gossip.givenUp().contains(members.self().disk())) {
        // All the brokers that this one knew may have been replaced since.
        givenUp.add(gossip.givenUp(), Callback.ignore());
      }
    } else if (ours != null && theirs != null) {
      return Result.refused(
          ErrorCode.WRONG_CLUSTER, "This broker is of cluster " + ours + ", not " + theirs + ".");
    } else if (isAwaitedStandIn(gossip.sender().broker())) {
      members.meet(gossip.sender());
    }
    if (theirs != null && saved.wants(theirs, gossip.epoch()) && mayTakeMapFrom(gossip.sender())) {
      pullMap(gossip.sender(), seeds.contains(from));
    }
    return Result.ok(gossip);
  }

  /**
   * While most of the roster is up, any true map comes through one of them. A stranger's may be of
   * the cluster that a restore has replaced. But a stand-in may have recovered the root.
   */
  private boolean mayTakeMapFrom(MemberState sender) {
    ClusterMap map = saved.current();
    return map == null
        || map.uses(sender.disk())
        || !hasPassedCheck.getAsBoolean()
        || saved.awaitsPromisedEra()
        || 2 * map.roster().stream().map(Broker::disk).filter(members::isUp).count()
            <= map.roster().size();
  }

  /**
   * An empty broker gets no map until this one has passed its check, and the check may need its
   * answer. Nothing else says where it is.
   */
  private boolean isAwaitedStandIn(Broker sender) {
    ClusterMap map = saved.current();
    return map != null
        && !hasPassedCheck.getAsBoolean()
        && !sender.id().equals(members.self().broker().id())
        && map.brokerNamed(sender.id()).filter(entry -> !members.isAlive(entry.disk())).isPresent();
  }

  /**
   * A broker that was left out of a restore knows of terms and tokens that have been taken back.
   */
  private boolean isOnRoster(MemberState sender) {
    ClusterMap map = saved.current();
    return map != null && map.broker(sender.disk()).isPresent();
  }

  /**
   * Until both brokers have passed their checks, one may have been restored and the other left out.
   * The root would then give the ids of the other's tokens out again.
   */
  private void hearOfTokens(GossipMessage gossip) {
    boolean sameHistory = gossip.checked() && hasPassedCheck.getAsBoolean();
    AccessList.Update update = gossip.accessUpdate();
    if (update != null && sameHistory) {
      accessList.merge(update);
    } else if (update != null) {
      accessList.suspend(gossip.sender(), update, this::askRootForRevocations);
    }
    if (accessList.compareWith(gossip.accessVersion()) && sameHistory) {
      pullTokens(gossip.sender().address());
    }
  }

  public void askRootForRevocations(Callback<AccessList.Update> done) {
    LeaderHint root = members.leaderOf(VnodeId.ROOT);
    MemberState leader = root == null ? null : members.ofAny(root.leader());
    if (leader == null || !hasPassedCheck.getAsBoolean()) {
      done.refuse(ErrorCode.UNAVAILABLE, "This broker knows of no leader of its root.");
    } else {
      calls.call(
          leader.address(), new ClusterRequest.ListAccessTokens(Long.MAX_VALUE), PATIENCE, done);
    }
  }

  /** One page at a time, since hearing each reply asks for the next. */
  private void pullTokens(Address from) {
    if (!pullingTokens) {
      pullingTokens = true;
      calls.call(
          from,
          new ClusterRequest.Ping(gossip(List.of(), List.of())),
          PATIENCE,
          reply -> {
            pullingTokens = false;
            var unused = reply.then(this::hear);
          });
    }
  }

  private void pullMap(MemberState sender, boolean isSeed) {
    if (pulling) {
      return;
    }
    pulling = true;
    Address from = sender.address();
    long epoch = saved.epoch();
    ClusterMap held = saved.current();
    boolean isStranger = held != null && held.isStranger(sender.disk());

    calls.call(
        from,
        new ClusterRequest.PullMap(history, !saved.hasOrIsSavingMap(), epoch, isStranger),
        PATIENCE,
        result -> {
          pulling = false;
          if (result instanceof Result.Ok<ClusterMap>(var map)) {
            adopt(map, from, isSeed);
          } else if (result instanceof Result.Failed<ClusterMap>(var failure)
              && failure.code() == ErrorCode.CONFLICT
              && epoch > 0
              && saved.epoch() == epoch) {
            onFenced.run();
          }
        });
  }

  /**
   * A first map ties the disk to its cluster for good, and a cluster also calls the addresses at
   * which its brokers once were. So the map must come from a seed, or have this broker on its
   * roster. To have met one of its brokers is not enough: that one's seeds may be out of date.
   */
  private void adopt(ClusterMap map, Address from, boolean isSeed) {
    if (saved.hasOrIsSavingMap()) {
      saved.offer(map);
    } else if (isSeed || map.roster().stream().anyMatch(this::isSelf)) {
      // Whatever the cluster said before this broker belonged to it went unheard.
      saved.offer(map, () -> exchange(from, Callback.ignore()));
    }
  }

  private boolean isSelf(Broker entry) {
    Broker self = members.self().broker();
    return entry.id().equals(self.id()) && entry.address().equals(self.address());
  }
}
