package dev.keel.broker.root;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.LoggedMove;
import dev.keel.protocol.cluster.ReplicaRecovery;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.RootRecoveryPlan;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.RootRemains;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The map with which a recovered root begins. A broker saves a map before it acts on it, so the
 * latest that any has, with the moves that are in their Raft logs, holds every order that those
 * brokers have acted on. It is pure.
 */
record RecoveredMap(ClusterMap map, RootRecoveryPlan plan) {
  /**
   * @param view that of the broker which runs the recovery, and whose log the root will begin with
   * @param answers what the brokers have, that one's included
   */
  static Result<RecoveredMap> of(
      ClusterView view, DiskId self, List<RootRemains> answers, Era era) {
    ClusterMap latest = latestMap(view.map(), answers);
    Set<DiskId> answering =
        answers.stream().map(answer -> answer.broker().disk()).collect(Collectors.toSet());
    List<Broker> roster =
        latest.roster().stream()
            .map(entry -> answering.contains(entry.disk()) ? entry : successorOf(entry, answers))
            .toList();
    List<BrokerId> silent = idsOf(roster, entry -> !answering.contains(entry.disk()));
    int heard = roster.size() - silent.size();
    if (2 * heard <= roster.size() || heard < ZoneRule.REPLICAS) {
      return Result.refused(
          ErrorCode.CONFLICT,
          "Only %d of the %d brokers answer, and a recovery needs most of them, and three. Start these, with an empty directory if the disk is gone: %s."
              .formatted(heard, roster.size(), silent));
    }
    ClusterMap next = withLoggedMoves(latest, answers).withRoster(roster);
    if (next.broker(self).isEmpty()) {
      return Result.refused(ErrorCode.UNAVAILABLE, "This broker is not on the roster.");
    }
    List<DiskId> replicas = chooseReplicas(next, view, self, answering);
    ReplicaSet root =
        next.root().recreated(replicas, era.firstEpoch(), highestTerm(latest, answers, era));
    List<BrokerId> replaced = idsOf(roster, entry -> latest.broker(entry.disk()).isEmpty());
    return Result.ok(
        new RecoveredMap(
            next.withReplicaSets(Map.of(VnodeId.ROOT, root)).inEpoch(era.firstEpoch()),
            new RootRecoveryPlan(
                idsOf(roster, entry -> replicas.contains(entry.disk())),
                silent,
                replaced,
                2 * (silent.size() + replaced.size()) >= roster.size())));
  }

  static ClusterMap latestMap(ClusterMap own, List<RootRemains> answers) {
    return Stream.concat(
            Stream.of(own), answers.stream().flatMap(each -> Stream.ofNullable(each.map())))
        .max(Comparator.comparingLong(ClusterMap::epoch))
        .orElseThrow()
        .following(own.lineage());
  }

  /** Only an empty disk takes a silent one's place. Any other has been removed or replaced. */
  private static Broker successorOf(Broker entry, List<RootRemains> answers) {
    return answers.stream()
        .filter(answer -> answer.empty() && answer.broker().id().equals(entry.id()))
        .map(RootRemains::broker)
        .findFirst()
        .orElse(entry);
  }

  private static ClusterMap withLoggedMoves(ClusterMap map, List<RootRemains> answers) {
    Map<VnodeId, ReplicaSet> before = map.replicaSets();
    Map<VnodeId, ReplicaSet> moving = new HashMap<>();
    for (RootRemains answer : answers) {
      for (LoggedMove logged : answer.moves()) {
        ReplicaSet known = moving.get(logged.group());
        if (logged.move().epoch() > map.epoch()
            && logged.move().supersedes(known == null ? null : known.move())) {
          moving.put(logged.group(), logged.appliedTo(requireNonNull(before.get(logged.group()))));
        }
      }
    }
    return map.withReplicaSets(moving);
  }

  /** With a zone silent, the zone rule may admit too few. The planner spreads them later. */
  private static List<DiskId> chooseReplicas(
      ClusterMap map, ClusterView view, DiskId self, Set<DiskId> answering) {
    List<DiskId> bestFirst =
        map.roster().stream()
            .map(Broker::disk)
            .filter(answering::contains)
            .sorted(
                Comparator.<DiskId, Boolean>comparing(disk -> !disk.equals(self))
                    .thenComparing(disk -> !view.isFit(disk)))
            .toList();
    List<DiskId> spread = map.zoneRule().selectRoot(bestFirst);
    return Stream.concat(spread.stream(), bestFirst.stream())
        .distinct()
        .limit(Math.max(spread.size(), ZoneRule.REPLICAS))
        .toList();
  }

  /** Each era that was promised since the latest map may have had a root that nobody here saw. */
  private static Term highestTerm(ClusterMap latest, List<RootRemains> answers, Era era) {
    Term highest =
        Stream.concat(
                answers.stream().map(RootRemains::term),
                Stream.ofNullable(latest.root().recovery()).map(ReplicaRecovery::term))
            .max(Comparator.comparingLong(Term::value))
            .orElseThrow();
    for (Era unseen = Era.of(latest.epoch()).next(); era.isAfter(unseen); unseen = unseen.next()) {
      highest = highest.afterRecovery();
    }
    return highest;
  }

  private static List<BrokerId> idsOf(List<Broker> roster, Predicate<Broker> test) {
    return roster.stream().filter(test).map(Broker::id).toList();
  }
}
