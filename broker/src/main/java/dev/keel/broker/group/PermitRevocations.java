package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.broker.group.state.SubscribedTopic;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.common.Done;
import dev.keel.common.Outcome;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Withholds a group's new token until every permit under an older token is revoked.
 *
 * <p>A writer that has had one batch confirmed for a member sends it later ones without asking. So
 * before a new generation or term is revealed or acted on, the vnodes of the group's topics are
 * asked to reach every writer, or else seal its segment. No permit is granted meanwhile, so once
 * they have answered there is none.
 *
 * <p>The permits of earlier terms are revoked for all groups together, in a few messages: after a
 * failure, or else when the first group needs the new term.
 */
final class PermitRevocations {
  private final Leadership<?, ?> leadership;
  private final RevocationBatcher revocationBatcher;
  private final GroupStateMachine groups;

  /** The generation under which a group's permits were granted; NONE for those of earlier terms. */
  private final Map<GroupName, Generation> outstanding = new HashMap<>();

  private final Map<GroupName, List<Callback<Done>>> inProgress = new HashMap<>();

  private boolean earlierTermsStarted;

  PermitRevocations(
      Leadership<?, ?> leadership, RevocationBatcher revocationBatcher, GroupStateMachine groups) {
    this.leadership = leadership;
    this.revocationBatcher = revocationBatcher;
    this.groups = groups;
    groups.all().forEach(group -> outstanding.put(group.name(), Generation.NONE));
  }

  /** Fails the waiting requests at once: a partitioned leader would hold them for seconds. */
  void resign() {
    List.copyOf(inProgress.keySet())
        .forEach(name -> finish(name, Result.failed(Failure.notLeader(null))));
  }

  /** Whether every permit of the group is for its current token. */
  boolean hasNoStalePermits(Group group) {
    Generation granted = outstanding.get(group.name());
    return granted == null || granted.equals(group.generation());
  }

  boolean isInProgress(GroupName name) {
    return inProgress.containsKey(name);
  }

  void notePermit(Group group) {
    outstanding.put(group.name(), group.generation());
  }

  /**
   * Waits for a ReadIndex round that begins now, and completes when the group has no stale permits.
   */
  void confirmAndRevokeStale(GroupName name, Callback<Done> done) {
    leadership.readIndex(done.delegateFailure(term -> revokeStale(name, done)));
  }

  /**
   * Like {@link #confirmAndRevokeStale}, for a request that has just had a ReadIndex round. If it
   * must wait for a revocation, it gets another round.
   */
  void revokeStale(GroupName name, Callback<Done> done) {
    if (groups.find(name) instanceof Result.Ok<Group>(var group) && !hasNoStalePermits(group)) {
      revoke(group, List.of(done.delegateFailure(revoked -> confirmAndRevokeStale(name, done))));
    } else {
      done.ok(Done.DONE);
    }
  }

  /** Starts revoking every group's permits of earlier terms, once. */
  void revokeEarlierTerms() {
    if (!earlierTermsStarted) {
      earlierTermsStarted = true;
      groups.all().stream().filter(group -> !hasNoStalePermits(group)).forEach(this::begin);
    }
  }

  /** Starts revoking a group's stale permits, unless that is under way. */
  void begin(Group group) {
    revoke(group, List.of());
  }

  /** It ends at once if all the group's topics are dormant. */
  private void revoke(Group group, List<Callback<Done>> waiters) {
    revokeEarlierTerms();
    GroupName name = group.name();
    boolean underWay = isInProgress(name);
    inProgress.computeIfAbsent(name, unused -> new ArrayList<>()).addAll(waiters);
    if (underWay) {
      return;
    }
    Gather.<SubscribedTopic, Done>all(
        group.topicsWithPermits(),
        (subscribedTopic, revoked) -> revocationBatcher.revoke(name, subscribedTopic, revoked),
        Callback.of(
            all -> {
              outstanding.remove(name);
              finish(name, Result.ok(Done.DONE));
            },
            failure -> finish(name, Result.failed(failure.withOutcome(Outcome.REFUSED)))));
  }

  private void finish(GroupName name, Result<Done> result) {
    Optional.ofNullable(inProgress.remove(name))
        .ifPresent(waiting -> waiting.forEach(done -> done.complete(result)));
  }
}
