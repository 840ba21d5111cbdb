package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.Groups;
import dev.keel.broker.group.state.Reading;
import dev.keel.broker.raft.Leadership;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.TopicRequest.RevokePermits;
import dev.keel.runtime.rpc.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps a group's new token to itself until no permit under an older one is left.
 *
 * <p>A writer that has had one batch confirmed for a member sends it later ones without asking. So
 * before anyone is shown a new generation or term, or has anything done under it, the vnodes of the
 * group's topics are asked to reach every writer, or else seal its segment. No permit is granted
 * meanwhile, so once they have answered there is none.
 */
final class Revocations {
  private static final Duration LIMIT = Duration.ofSeconds(4);

  private final Leadership<?, ?> leadership;
  private final Router router;
  private final Groups groups;

  /** The generation under which a group's permits were granted; NONE for those of earlier terms. */
  private final Map<GroupName, Generation> outstanding = new HashMap<>();

  private final Map<GroupName, List<Callback<Done>>> underWay = new HashMap<>();

  Revocations(Leadership<?, ?> leadership, Router router, Groups groups) {
    this.leadership = leadership;
    this.router = router;
    this.groups = groups;
    groups.all().forEach(group -> outstanding.put(group.name(), Generation.NONE));
  }

  /** Those who wait are sent on at once: a leader that is cut off would keep them for seconds. */
  void resign() {
    List.copyOf(underWay.keySet())
        .forEach(name -> finish(name, Result.failed(Failure.notLeader(null))));
  }

  /** Whether every permit of the group is for its current token. */
  boolean isClear(Group group) {
    Generation granted = outstanding.get(group.name());
    return granted == null || granted.equals(group.generation());
  }

  void notePermit(Group group) {
    outstanding.put(group.name(), group.generation());
  }

  /** Waits for a quorum round that begins now, and ends at a moment when the group is clear. */
  void confirmAndClear(GroupName name, Callback<Done> done) {
    leadership.confirm(done.after(stands -> clear(name, done)));
  }

  /** The same for a caller that has just had a round. If it must wait, it gets another. */
  void clear(GroupName name, Callback<Done> done) {
    if (groups.find(name) instanceof Result.Ok<Group>(var group) && !isClear(group)) {
      List<Callback<Done>> waiting = underWay.computeIfAbsent(name, unused -> new ArrayList<>());
      waiting.add(done.after(revoked -> confirmAndClear(name, done)));
      if (waiting.size() == 1) {
        revoke(group);
      }
    } else {
      done.ok(Done.DONE);
    }
  }

  private void revoke(Group group) {
    GroupName name = group.name();
    Gather.<Reading, Done>all(
        group.readings(),
        (reading, revoked) ->
            router.call(
                new RevokePermits(reading.topic(), reading.layout().id(), name), LIMIT, revoked),
        Callback.of(
            all -> {
              outstanding.remove(name);
              finish(name, Result.ok(Done.DONE));
            },
            failure -> finish(name, Result.failed(failure.withOutcome(Outcome.REFUSED)))));
  }

  private void finish(GroupName name, Result<Done> result) {
    Optional.ofNullable(underWay.remove(name))
        .ifPresent(waiting -> waiting.forEach(done -> done.complete(result)));
  }
}
