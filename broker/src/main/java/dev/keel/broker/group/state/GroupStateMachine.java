package dev.keel.broker.group.state;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Coverage;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The replicated state machine for all the consumer groups of one vnode. */
public final class GroupStateMachine {
  private final Map<GroupName, Group> byName = new LinkedHashMap<>();

  /**
   * New groups count on from here, so a recreated group never repeats a generation of the deleted
   * one.
   */
  private Generation highestDeleted = Generation.NONE;

  private final MissedHeartbeatTable missedHeartbeats = new MissedHeartbeatTable();
  private final GroupBudget budget = new GroupBudget();

  public MissedHeartbeatTable missedHeartbeats() {
    return missedHeartbeats;
  }

  public long budgetBytes() {
    return budget.limitBytes();
  }

  public Collection<Group> all() {
    return Collections.unmodifiableCollection(byName.values());
  }

  public Result<Group> find(GroupName name) {
    Group group = byName.get(name);
    return group != null
        ? Result.ok(group)
        : Result.refused(
            ErrorCode.NO_SUCH_GROUP,
            "There is no group '" + name + "': a group is made by joining it.");
  }

  /** Like {@link #find}, but a missing group is reported as an unknown member. */
  public Result<Group> findAsMember(GroupName name) {
    Group group = byName.get(name);
    return group != null ? Result.ok(group) : Result.failed(Group.unknownMember(name));
  }

  /** For a missing group, the generation at which it would begin. */
  public Generation generationOf(GroupName name) {
    return findOrEmpty(name).generation();
  }

  /** Why a rebalance would leave this join out; or, just after one, why it has. */
  public Result<Done> canAdmit(GroupName name, GroupChange.Admit admit) {
    Group group = findOrEmpty(name);
    return group.memberWithNonce(admit.nonce()).isPresent()
        ? Result.ok(Done.DONE)
        : group.canAdmit(admit).then(allowed -> budget.check(group, admit));
  }

  /** Whether the vnode has room for a group's new layout. */
  public Result<Done> canRelayout(GroupName name, GroupChange.Relayout relayout) {
    return budget.check(findOrEmpty(name), relayout);
  }

  /** What a commit would change, or why it would fail. */
  public Result<CommitEffect> effectOf(GroupCommand.CommitCursor commit, Term term) {
    return findToCommit(commit, term).then(group -> plan(group, commit));
  }

  /** Whether a cursor's member had committed its positions by the time that it lost those keys. */
  public Coverage coverageOf(GroupName name, DecodedCursor cursor) {
    DecodedCursor.Issuer issuer = cursor.issuer();
    if (issuer == null || !issuer.group().equals(name) || cursor.positions().isEmpty()) {
      return Coverage.UNCOMMITTED;
    }
    Group group = byName.get(name);
    return group == null
        ? Coverage.UNCERTAIN
        : group.coverageOf(cursor.positions(), issuer.generation());
  }

  public Result<Done> apply(GroupCommand command, Term term) {
    return switch (command) {
      case GroupCommand.Rebalance(var name, var changes) -> rebalance(name, changes);
      case GroupCommand.CommitCursor commit -> commit(commit, term);
      case GroupCommand.RecordMissedHeartbeat(var update) -> recordMissedHeartbeat(update);
      case GroupCommand.Delete(var name, var seen) -> delete(name, seen);
      case GroupCommand.SetBudget(long bytes) -> {
        budget.limitTo(bytes);
        yield Result.ok(Done.DONE);
      }
    };
  }

  private Group findOrEmpty(GroupName name) {
    return byName.getOrDefault(name, Group.empty(name, highestDeleted));
  }

  /** A group is made by its first member, and not by a change that outlived its deletion. */
  private Result<Done> rebalance(GroupName name, List<GroupChange> changes) {
    Group group = findOrEmpty(name);
    Group next = group.rebalance(budget.affordable(group, changes));
    if (byName.containsKey(name) || !next.members().isEmpty()) {
      keep(budget.settled(byName.get(name), next));
    }
    for (GroupChange change : changes) {
      if (change instanceof GroupChange.Remove(var member)) {
        missedHeartbeats.forget(new MemberRef(name, member));
      }
    }
    return Result.ok(Done.DONE);
  }

  /** Most commits leave the same group in place, and so write nothing to the map. */
  @SuppressWarnings("ReferenceEquality")
  private Result<Done> commit(GroupCommand.CommitCursor commit, Term term) {
    return findToCommit(commit, term)
        .then(
            group ->
                plan(group, commit)
                    .map(
                        effect -> {
                          Group next = group.apply(effect);
                          if (next != group) {
                            keep(next);
                          }
                          return Done.DONE;
                        }));
  }

  private Result<CommitEffect> plan(Group group, GroupCommand.CommitCursor commit) {
    return CommitEffect.plan(group, commit).then(effect -> budget.check(group, effect));
  }

  /** A commit that is stale, or whose member is gone, may be the resend of one that took effect. */
  private Result<Group> findToCommit(GroupCommand.CommitCursor commit, Term term) {
    Group group = byName.get(commit.group());
    if (group == null || group.member(commit.member()) instanceof Result.Failed) {
      return Result.failed(coverageOf(commit).unknownMember());
    }
    Failure stale = commit.token().refusalIfStale(new FencingToken(term, group.generation()));
    return stale == null ? Result.ok(group) : Result.failed(coverageOf(commit).staleToken(stale));
  }

  /** A release with no positions leaves nothing by which to tell whether a copy took effect. */
  private Coverage coverageOf(GroupCommand.CommitCursor commit) {
    return commit.release() && commit.cursor().positions().isEmpty()
        ? Coverage.UNCERTAIN
        : coverageOf(commit.group(), commit.cursor());
  }

  /** A record of a member that has gone is dropped, so that its request gets the real answer. */
  private Result<Done> recordMissedHeartbeat(MissedHeartbeatRecord update) {
    if (!(update instanceof MissedHeartbeatRecord.OfMember about)
        || findAsMember(about.memberRef().group())
                .then(group -> group.member(about.memberRef().member()))
            instanceof Result.Ok) {
      missedHeartbeats.apply(update);
    }
    return Result.ok(Done.DONE);
  }

  private void keep(Group group) {
    budget.replace(byName.put(group.name(), group), group);
  }

  /** Refuses a group in use: its members would rejoin, recreate it, and get every record twice. */
  private Result<Done> delete(GroupName name, Generation seen) {
    Group group = byName.get(name);
    if (group != null) {
      if (group.idleSince(seen) instanceof Result.Failed<Done> inUse) {
        return inUse;
      }
      budget.replace(byName.remove(name), null);
      highestDeleted = seen.next().isAfter(highestDeleted) ? seen.next() : highestDeleted;
    }
    return Result.ok(Done.DONE);
  }

  /** One side of a vnode's split: the chosen groups, and the counters, which go to both sides. */
  public GroupStateMachine select(Predicate<GroupName> chosen) {
    GroupStateMachine side = new GroupStateMachine();
    save(
        item -> {
          boolean taken =
              switch (item) {
                case GroupSnapshotItem.GroupEntry(var group) -> chosen.test(group.name());
                case GroupSnapshotItem.MissedHeartbeat(var change) ->
                    !(change instanceof MissedHeartbeatRecord.OfMember about)
                        || chosen.test(about.memberRef().group());
                case GroupSnapshotItem.Counters counters -> true;
                case GroupSnapshotItem.Budget limit -> true;
              };
          if (taken) {
            side.restore(item);
          }
        });
    return side;
  }

  /** The chosen groups after a recovery: with their cursors, no members, and unused generations. */
  public GroupStateMachine restart(Predicate<GroupName> chosen, Generation first) {
    GroupStateMachine next = new GroupStateMachine();
    next.highestDeleted = first;
    next.budget.limitTo(budget.limitBytes());
    all().stream()
        .filter(group -> chosen.test(group.name()))
        .forEach(group -> next.keep(group.restartedAt(first)));
    return next;
  }

  /** The same groups and members, in a generation that no lost entry can have used. */
  public GroupStateMachine skipTo(Generation first) {
    GroupStateMachine next = select(name -> true);
    next.highestDeleted = first;
    all().forEach(group -> next.keep(group.skippedTo(first)));
    return next;
  }

  public void save(Consumer<GroupSnapshotItem> out) {
    out.accept(new GroupSnapshotItem.Counters(highestDeleted));
    out.accept(new GroupSnapshotItem.Budget(budget.limitBytes()));
    byName.values().forEach(group -> out.accept(new GroupSnapshotItem.GroupEntry(group)));
    missedHeartbeats.save(update -> out.accept(new GroupSnapshotItem.MissedHeartbeat(update)));
  }

  public void restore(GroupSnapshotItem item) {
    switch (item) {
      case GroupSnapshotItem.MissedHeartbeat missedHeartbeat ->
          missedHeartbeats.apply(missedHeartbeat.change());
      case GroupSnapshotItem.Counters counters -> highestDeleted = counters.highestDeleted();
      case GroupSnapshotItem.Budget(long bytes) -> budget.limitTo(bytes);
      case GroupSnapshotItem.GroupEntry groupEntry -> keep(groupEntry.group());
    }
  }
}
