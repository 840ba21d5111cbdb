package dev.keel.broker.cluster.bootstrap;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.liveness.gossip.GossipMessenger;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.ClusterRequest.Init;
import dev.keel.protocol.wire.GossipMessage;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Initializes a new cluster when an operator asks. The broker with the lowest disk id decides, but
 * two brokers may each believe that they are the lowest. So before it initializes, a broker:
 *
 * <ol>
 *   <li>asks its seeds, since gossip may not yet have shown that one of them has a cluster, and
 *       needs most of them;
 *   <li>marks its own member state as initializing, which each broker that it then asks saves;
 *   <li>exchanges member lists with every broker that is up, and every one so marked, up or not,
 *       and then with any others that their answers name;
 *   <li>goes ahead only if all answered, none has a cluster, and it is still the lowest.
 * </ol>
 *
 * <p>It needs a majority of the brokers that it has ever heard of, so two would-be initializers
 * that know the same brokers contact one in common. There the later learns of the earlier, and must
 * hear from it. Then either the earlier has initialized already, or each knows of the other and the
 * higher yields.
 */
public final class ClusterInitializer {

  private final Loop loop;
  private final MemberList members;
  private final ClusterMapStore mapStore;
  private final GossipMessenger gossipMessenger;
  private final ConnectionPool connections;
  private final List<Address> seeds;

  public ClusterInitializer(
      Loop loop,
      MemberList members,
      ClusterMapStore mapStore,
      GossipMessenger gossipMessenger,
      ConnectionPool connections,
      List<Address> seeds) {
    this.loop = loop;
    this.members = members;
    this.mapStore = mapStore;
    this.gossipMessenger = gossipMessenger;
    this.connections = connections;
    this.seeds = seeds;
  }

  /** Takes an operator's request to the broker that decides. */
  public void init(Init init, Callback<ClusterMap> done) {
    MemberState lowest = lowestOf(participants());
    if (mapStore.hasOrIsSavingMap() || isSelf(lowest)) {
      initializeHere(init, done);
    } else {
      connections.call(
          lowest.address(),
          new ClusterRequest.DecideInit(init),
          result ->
              done.<ClusterView>delegateFailure(view -> adopt(view.map(), done))
                  .complete(explain(lowest, result)));
    }
  }

  public void initializeHere(Init init, Callback<ClusterMap> done) {
    if (init.vnodes() < 1 || init.vnodes() > Ring.MAX_VNODES) {
      done.refuse(ErrorCode.BAD_REQUEST, "A cluster has from 1 to " + Ring.MAX_VNODES + " vnodes.");
    } else if (init.maxRecordBytes() < 1
        || init.maxRecordBytes() > ClusterMap.HIGHEST_MAX_RECORD_BYTES) {
      done.refuse(
          ErrorCode.BAD_REQUEST,
          "The limit on a record is from 1 to " + ClusterMap.HIGHEST_MAX_RECORD_BYTES + " bytes.");
    } else {
      askSeeds(done, () -> decide(init, new HashSet<>(Set.of(members.self().disk())), done));
    }
  }

  /** The caller's mark is saved first, so that a restart here does not make way for a rival. */
  public void answerPreInitExchange(GossipMessage gossip, Callback<GossipMessage> done) {
    Runnable answer =
        () ->
            done.complete(
                mapStore.hasOrIsSavingMap()
                    ? Result.failed(alreadyInitialized())
                    : gossipMessenger.answerExchange(gossip));
    if (gossip.sender().initializing() && !mapStore.hasOrIsSavingMap()) {
      mapStore.saveInitializer(gossip.sender().with(MemberState.Health.DEAD), answer);
    } else {
      answer.run();
    }
  }

  /**
   * Some seeds may have died, or never have started. But most must answer now, so that brokers with
   * the same seeds have one in common. One that was met earlier may be on a rival's side.
   */
  private void askSeeds(Callback<?> refused, Runnable noneHasACluster) {
    List<Address> distinct = seeds.stream().distinct().toList();
    Gather.each(
        distinct,
        gossipMessenger::canvass,
        answers -> {
          int found = Gather.values(answers).size();
          if (answers.stream()
              .flatMap(ClusterInitializer::failureIn)
              .anyMatch(failure -> failure.code() == ErrorCode.CONFLICT)) {
            refused.fail(alreadyInitialized());
          } else if (!distinct.isEmpty() && 2 * found <= distinct.size()) {
            refused.fail(
                notYet(
                    "Only %d of the %d seeds have answered: start the rest, or correct --seeds."
                        .formatted(found, distinct.size())));
          } else {
            noneHasACluster.run();
          }
        });
  }

  private void decide(Init init, Set<DiskId> heard, Callback<ClusterMap> done) {
    List<MemberState> participants = participants();
    List<MemberState> unheard =
        participants.stream().filter(participant -> !heard.contains(participant.disk())).toList();
    Failure refusal = refusalOf(init, participants);
    if (refusal != null) {
      done.fail(refusal);
    } else if (!unheard.isEmpty()) {
      heard.addAll(unheard.stream().map(MemberState::disk).toList());
      exchangeWith(unheard, done, () -> decide(init, heard, done));
    } else {
      var id = new ClusterId(loop.random().nextLong());
      List<Broker> initialBrokers = participants.stream().map(MemberState::broker).toList();
      adopt(InitialClusterMap.of(id, initialBrokers, init.vnodes(), init.maxRecordBytes()), done);
    }
  }

  private @Nullable Failure refusalOf(Init init, List<MemberState> participants) {
    int needed = Math.max(Math.max(ZoneRule.REPLICAS, majority()), init.expectedBrokers());
    if (mapStore.hasOrIsSavingMap()) {
      return alreadyInitialized();
    }
    if (participants.size() < needed) {
      return notYet(
          "Only %d of the %d brokers needed have found each other: start the rest, and check their seeds."
              .formatted(participants.size(), needed));
    }
    if (!isSelf(lowestOf(participants))) {
      return notYet("The brokers are still finding each other: try again.");
    }
    var names = new HashSet<BrokerId>();
    return participants.stream()
        .map(MemberState::broker)
        .filter(broker -> !names.add(broker.id()))
        .findFirst()
        .map(
            duplicate ->
                notYet("Two brokers have the id " + duplicate.id() + ": give each its own."))
        .orElse(null);
  }

  private void exchangeWith(
      List<MemberState> participants, Callback<?> refused, Runnable allAgree) {
    members.announce(true);
    Gather.<MemberState, GossipMessage>each(
        participants,
        (participant, answer) ->
            gossipMessenger.canvass(
                participant.address(),
                result ->
                    answer.complete(
                        explain(participant, result.then(of -> from(participant, of))))),
        answers ->
            answers.stream()
                .flatMap(ClusterInitializer::failureIn)
                .min(Comparator.comparing(Failure::isTransient))
                .ifPresentOrElse(
                    failure -> refused.fail(failure.withOutcome(Outcome.REFUSED)), allAgree));
  }

  private static Result<GossipMessage> from(MemberState participant, GossipMessage reply) {
    return reply.sender().disk().equals(participant.disk())
        ? Result.ok(reply)
        : Result.failed(
            notYet("The broker at " + participant.address() + " has changed: try again."));
  }

  private static <T> Result<T> explain(MemberState participant, Result<T> answer) {
    return participant.initializing()
            && !participant.isUp()
            && failureIn(answer).anyMatch(Failure::isTransient)
        ? Result.failed(
            notYet(
                "Broker %s may have initialized the cluster, and does not answer: start it. If its disk is gone, stop all the others, empty their directories, and begin again."
                    .formatted(participant.broker().id())))
        : answer;
  }

  private static Stream<Failure> failureIn(Result<?> answer) {
    return answer instanceof Result.Failed<?>(var failure) ? Stream.of(failure) : Stream.empty();
  }

  private void adopt(ClusterMap map, Callback<ClusterMap> done) {
    mapStore.offer(map, () -> done.ok(map));
  }

  private List<MemberState> participants() {
    return members.all().stream()
        .filter(memberState -> memberState.isUp() || memberState.initializing())
        .toList();
  }

  /** Counts by broker id, so that a broker that came back with an empty disk counts once. */
  private int majority() {
    return (int)
                members.all().stream()
                    .map(memberState -> memberState.broker().id())
                    .distinct()
                    .count()
            / 2
        + 1;
  }

  private boolean isSelf(MemberState memberState) {
    return memberState.disk().equals(members.self().disk());
  }

  private static MemberState lowestOf(List<MemberState> participants) {
    return Collections.min(
        participants, Comparator.comparingLong(participant -> participant.disk().value()));
  }

  private static Failure notYet(String message) {
    return Failure.refused(ErrorCode.UNAVAILABLE, message);
  }

  private static Failure alreadyInitialized() {
    return Failure.refused(ErrorCode.CONFLICT, "The cluster has already been initialized.");
  }
}
