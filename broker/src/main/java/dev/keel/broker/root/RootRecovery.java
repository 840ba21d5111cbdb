package dev.keel.broker.root;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.access.AccessListStore;
import dev.keel.broker.cluster.Membership;
import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.liveness.gossip.TimedCalls;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.RootRecoveryPlan;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.RootRemains;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a root that has lost its majority again, on an operator's order, from what the brokers
 * have of its state. The root cannot order that itself, so it is one round of Paxos among the
 * roster, whose ballot is an {@link Era}.
 *
 * <ol>
 *   <li>It surveys the brokers, and refuses if the root has a leader.
 *   <li>Most of the roster promise a new era, durably, and say again what they have. From then on
 *       they take no map and no move from an earlier one, so of two recoveries the later wins.
 *   <li>It saves the merged list of access tokens, and then the first map of the era. Gossip
 *       spreads that, and it ends every replica of the old root. If half of the roster's disks took
 *       no part, they may go on by themselves, so the map has a new cluster id.
 *   <li>The map makes this broker the survivor, whose log begins with that map and those tokens.
 * </ol>
 *
 * <p>If it stops before step 4 is over, the operator runs it again, at any broker.
 */
public final class RootRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(RootRecovery.class);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** More access tokens than an era can have created unseen. */
  private static final int UNSEEN_TOKENS = 8_192;

  private final Membership membership;
  private final TimedCalls calls;
  private final RandomGenerator random;
  private boolean running;

  public RootRecovery(Loop loop, Membership membership) {
    this.membership = membership;
    this.random = loop.random();
    this.calls = new TimedCalls(loop, membership.connections());
  }

  public void recover(Request.RecoverRoot request, Callback<RootRecoveryPlan> done) {
    if (running) {
      done.refuse(ErrorCode.UNAVAILABLE, "A recovery of the root is under way.");
      return;
    }
    running = true;
    Callback<RootRecoveryPlan> ended =
        result -> {
          running = false;
          done.complete(result);
        };
    survey(null, ended.delegateFailure(answers -> decide(request, answers, ended)));
  }

  private void decide(
      Request.RecoverRoot request, List<RootRemains> answers, Callback<RootRecoveryPlan> done) {
    if (answers.stream().anyMatch(RootRemains::leadsRoot)
        && answers.stream().noneMatch(RootRemains::unfinished)) {
      done.refuse(ErrorCode.CONFLICT, "The root has a leader, and needs no recovery.");
      return;
    }
    Era era = Era.of(RecoveredMap.latestMap(view().map(), answers).epoch());
    for (RootRemains answer : answers) {
      era = answer.era().isAfter(era) ? answer.era() : era;
    }
    Mark.ROOT_RECOVERY_FOLLOWS_AN_UNFINISHED_ONE.reachIf(
        answers.stream().anyMatch(RootRemains::unfinished));
    Era next = era.next();
    Result<RecoveredMap> draft = RecoveredMap.of(view(), membership.self().disk(), answers, next);
    if (!request.acceptLoss() || draft instanceof Result.Failed) {
      done.complete(draft.map(RecoveredMap::plan));
      return;
    }
    Callback<RootRecoveryPlan> begun =
        Callback.of(done::ok, failure -> done.fail(unfinished(failure)));
    survey(next, begun.delegateFailure(promises -> begin(next, promises, begun)));
  }

  private void begin(Era era, List<RootRemains> promises, Callback<RootRecoveryPlan> done) {
    AccessListStore tokens = membership.accessList();
    promises.stream().flatMap(each -> Stream.ofNullable(each.tokens())).forEach(tokens::merge);
    if (promises.stream()
        .anyMatch(each -> tokens.current().version().lacksSomeOf(each.tokenVersion()))) {
      done.refuse(ErrorCode.UNAVAILABLE, "The access tokens are still spreading.");
      return;
    }
    done.<RecoveredMap>delegateFailure(
            recovered -> {
              tokens.merge(lastWordOnTokens(era, promises).asUpdate());
              tokens.afterSave(() -> publish(recovered, done));
            })
        .complete(RecoveredMap.of(view(), membership.self().disk(), promises, era));
  }

  /** The ids that the old root may have given out are revoked, so that none is used twice. */
  private AccessList lastWordOnTokens(Era era, List<RootRemains> promises) {
    AccessList list = membership.accessList().current();
    if (!membership.accessList().isEnforced() && list.created() == 0) {
      return list;
    }
    for (long id : promises.stream().flatMap(each -> each.revocations().stream()).toList()) {
      list = id > 0 && id <= list.created() ? list.withRevoked(id) : list;
    }
    long eras =
        era.value() - Era.of(RecoveredMap.latestMap(view().map(), promises).epoch()).value();
    return list.withIdsSkipped(Math.toIntExact(Math.max(1, eras) * UNSEEN_TOKENS));
  }

  private void publish(RecoveredMap recovered, Callback<RootRecoveryPlan> done) {
    ClusterMapStore mapStore = membership.mapStore();
    mapStore.offer(
        recovered.plan().newClusterId()
            ? recovered.map().forkedAs(new ClusterId(random.nextLong()))
            : recovered.map(),
        () -> {
          if (mapStore.epoch() < recovered.map().epoch()) {
            done.refuse(ErrorCode.UNAVAILABLE, "Another recovery of the root has begun.");
          } else {
            LOG.warn("The root has been recovered, on {}.", recovered.plan().replicas());
            done.ok(recovered.plan());
          }
        });
  }

  /** Every broker that gossip holds to be up must answer, since it would go on acting unheard. */
  private void survey(@Nullable Era promise, Callback<List<RootRemains>> done) {
    ClusterView view = view();
    List<BrokerLiveness> up = view.liveness().values().stream().filter(BrokerLiveness::up).toList();
    List<Address> addresses =
        Stream.concat(
                up.stream().map(BrokerLiveness::address),
                view.map().roster().stream().map(Broker::address))
            .distinct()
            .toList();
    var request =
        new Request.SurveyRoot(
            view.map().lineage().origin(),
            promise,
            view.map().epoch(),
            membership.accessList().version());
    Gather.<Address, RootRemains>each(
        addresses,
        (address, answer) -> calls.call(address, request, PATIENCE, answer),
        results -> {
          Map<DiskId, RootRemains> answers = new LinkedHashMap<>();
          Gather.values(results).forEach(answer -> answers.put(answer.broker().disk(), answer));
          answers.keySet().removeIf(view::isGivenUp);
          up.stream()
              .filter(broker -> !answers.containsKey(broker.disk()))
              .findFirst()
              .ifPresentOrElse(
                  missing ->
                      done.refuse(
                          ErrorCode.UNAVAILABLE,
                          "The broker at %s seems to be running, but does not answer: wait, or stop it."
                              .formatted(missing.address())),
                  () -> done.ok(List.copyOf(answers.values())));
        });
  }

  private static Failure unfinished(Failure cause) {
    return Failure.unknown(
        cause.code(), cause.message() + " The recovery has begun, and must be run again.");
  }

  private ClusterView view() {
    return requireNonNull(membership.view());
  }
}
