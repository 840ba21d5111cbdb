package dev.keel.broker.group.state;

import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** All the groups of one vnode. */
public final class Groups {
  private final Map<GroupName, Group> byName = new LinkedHashMap<>();

  /**
   * New groups count on from here, so one made again never repeats a generation of its namesake.
   */
  private Generation highestDissolved = Generation.NONE;

  private final Map<Seat, Integer> silences = new LinkedHashMap<>();

  /** The members that are known to have been silent, and for how many ticks. */
  public Map<Seat, Integer> silences() {
    return Collections.unmodifiableMap(silences);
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

  /** The same, for a caller that takes itself to be a member. */
  public Result<Group> findAsMember(GroupName name) {
    Group group = byName.get(name);
    return group != null ? Result.ok(group) : Result.failed(Group.unknownMember(name));
  }

  public Result<Done> apply(GroupCommand command, Term term) {
    GroupName name = command.group();
    return switch (command) {
      case GroupCommand.Admit admit ->
          keep(
              byName
                  .getOrDefault(name, new Group(name, highestDissolved, List.of(), List.of()))
                  .admit(admit));
      case GroupCommand.Advance commit -> advance(commit, term);
      case GroupCommand.Remove remove -> {
        silences.remove(new Seat(name, remove.member()));
        yield keep(findAsMember(name).then(group -> group.remove(remove.member())));
      }
      case GroupCommand.NoteSilence note ->
          findAsMember(name)
              .then(group -> group.member(note.member()))
              .map(member -> noteSilence(new Seat(name, member.id()), note.ticks()));
      case GroupCommand.Relayout relayout ->
          keep(find(name).map(group -> group.relayout(relayout.layout())));
      case GroupCommand.Dissolve dissolve -> dissolve(name, dissolve.generation());
    };
  }

  /** Most commits leave the same group in place, and so write nothing to the map. */
  @SuppressWarnings("ReferenceEquality")
  private Result<Done> advance(GroupCommand.Advance commit, Term term) {
    Group group = byName.get(commit.group());
    if (group == null) {
      return Result.failed(Group.unknownMember(commit.group()));
    }
    Result<Group> next = group.advance(commit, term);
    return next instanceof Result.Ok<Group>(var same) && same == group
        ? Result.ok(Done.DONE)
        : keep(next);
  }

  private Done noteSilence(Seat seat, int ticks) {
    silences.compute(seat, (unused, before) -> ticks == 0 ? null : ticks);
    return Done.DONE;
  }

  private Result<Done> keep(Result<Group> changed) {
    return changed.map(
        group -> {
          byName.put(group.name(), group);
          return Done.DONE;
        });
  }

  /** Members would only join again and make the group afresh, and so be given everything twice. */
  private Result<Done> dissolve(GroupName name, Generation seen) {
    Group group = byName.get(name);
    if (group != null) {
      if (group.idleSince(seen) instanceof Result.Failed<Done> inUse) {
        return inUse;
      }
      byName.remove(name);
      highestDissolved = seen.next().isAfter(highestDissolved) ? seen.next() : highestDissolved;
    }
    return Result.ok(Done.DONE);
  }

  public void save(Consumer<SavedGroups> out) {
    out.accept(new SavedGroups.Count(highestDissolved));
    byName.values().forEach(group -> out.accept(new SavedGroups.Whole(group)));
    silences.forEach((seat, ticks) -> out.accept(new SavedGroups.Silence(seat, ticks)));
  }

  public void restore(SavedGroups item) {
    switch (item) {
      case SavedGroups.Silence silence -> silences.put(silence.seat(), silence.ticks());
      case SavedGroups.Count count -> highestDissolved = count.highestDissolved();
      case SavedGroups.Whole whole -> byName.put(whole.group().name(), whole.group());
    }
  }
}
