package dev.keel.broker.group.state;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Coverage;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one consumer group. Each change returns a new instance and invalidates
 * this one: the two share their {@link CommittedPositions}, which a commit raises in place. Any
 * change to the members, or to who owns or must release which keys, is a new generation.
 *
 * @param members in the order in which they joined
 * @param released the members that have released their revoked keys, which are reassigned in the
 *     next generation
 * @param newestDeparted no member that has gone, from this group or a deleted namesake, joined in a
 *     later generation
 */
public record Group(
    GroupName name,
    Generation generation,
    List<Member> members,
    List<MemberId> released,
    List<SubscribedTopic> subscribedTopics,
    HandoverHistory handovers,
    Generation newestDeparted,
    GroupAccount account) {
  private static final int MAX_MEMBERS = 2048;

  /**
   * Counts each member's topics. Every replica iterates over them at each change, on the control
   * loop.
   */
  private static final int MAX_SUBSCRIPTIONS = 32_768;

  public Group {
    subscribedTopics = TopicIndex.indexIfLong(subscribedTopics);
  }

  static Group empty(GroupName name, Generation generation) {
    return new Group(
        name,
        generation,
        List.of(),
        List.of(),
        List.of(),
        HandoverHistory.none(generation),
        generation,
        GroupAccount.NONE);
  }

  public Result<Member> member(MemberId id) {
    for (Member member : members) {
      if (member.id().equals(id)) {
        return Result.ok(member);
      }
    }
    return Result.failed(unknownMember(name));
  }

  /** The member, if {@code token} is the group's current one under a leader of {@code term}. */
  public Result<Member> member(MemberId id, FencingToken token, Term term) {
    Failure stale = token.refusalIfStale(new FencingToken(term, generation));
    Result<Member> member = member(id);
    return stale != null && member instanceof Result.Ok ? Result.failed(stale) : member;
  }

  public Optional<Member> memberWithNonce(long nonce) {
    return members.stream().filter(member -> member.id().nonce() == nonce).findFirst();
  }

  public Optional<SubscribedTopic> subscribedTopic(TopicName topic) {
    int at = TopicIndex.indexOf(subscribedTopics, topic);
    return at < 0 ? Optional.empty() : Optional.of(subscribedTopics.get(at));
  }

  public @Nullable SubscribedTopic subscribedTopic(TopicId topic) {
    int at = TopicIndex.indexOf(subscribedTopics, topic);
    return at < 0 ? null : subscribedTopics.get(at);
  }

  boolean isUnmade() {
    return subscribedTopics.isEmpty();
  }

  /** Counts each member's topics. */
  public int subscriptionCount() {
    return members.stream().mapToInt(member -> member.ownedKeys().size()).sum();
  }

  /** The topics in which a stream may still have a permit. */
  public List<SubscribedTopic> topicsWithPermits() {
    return subscribedTopics.stream().filter(topic -> !topic.dormant()).toList();
  }

  public int subscribersOf(TopicName topic) {
    return (int) members.stream().filter(member -> member.ownedKeysIn(topic) != null).count();
  }

  /** The same for every topic that has any, in one pass. */
  public Map<TopicName, Integer> subscribersByTopic() {
    Map<TopicName, Integer> counts = new HashMap<>();
    for (Member member : members) {
      member.ownedKeys().forEach(owned -> counts.merge(owned.topic(), 1, Integer::sum));
    }
    return counts;
  }

  /**
   * Whether an active range is served to this member, which is so for at most one member in a
   * generation. A range that was merged from several members' keys is served to the member that is
   * to have all of it, as far as it has the keys already, and not to those that must release
   * theirs.
   */
  public boolean isReaderOf(Member member, TopicName topic, KeyRange range) {
    KeySet keys = KeySet.of(range);
    OwnedKeys owned = member.ownedKeysIn(topic);
    return owned != null
        && (owned.holdsAll(keys)
            || members.stream()
                .filter(each -> each.keepsAny(topic, keys))
                .toList()
                .equals(List.of(member)));
  }

  public Assignment assignment(Member member, Term term) {
    List<Assignment.TopicAssignment> shares = new ArrayList<>();
    for (OwnedKeys owned : member.ownedKeys()) {
      SubscribedTopic subscribedTopic = subscribedTopic(owned.topic()).orElseThrow();
      shares.add(
          new Assignment.TopicAssignment(
              subscribedTopic.layout().id(),
              owned,
              owned.keys().select(subscribedTopic.committed())));
    }
    return new Assignment(member.id(), new FencingToken(term, generation), shares);
  }

  /** Whether a cursor's positions had been committed when its member lost those keys. */
  Coverage coverageOf(Map<TopicId, StepFunction> positions, Generation issued) {
    Coverage all = Coverage.COMMITTED;
    for (Map.Entry<TopicId, StepFunction> topic : positions.entrySet()) {
      Coverage one =
          handovers.coverageOf(
              topic.getKey(), topic.getValue(), issued, subscribedTopic(topic.getKey()));
      all = all == Coverage.UNCOMMITTED || one == Coverage.COMMITTED ? all : one;
    }
    return all;
  }

  /** Refuses unless the group has no member, and has had none since that generation. */
  public Result<Done> idleSince(Generation seen) {
    return members.isEmpty() && generation.equals(seen)
        ? Result.ok(Done.DONE)
        : Result.refused(
            ErrorCode.CONFLICT, "Group '" + name + "' is in use: stop its members first.");
  }

  /** Refuses a new member that the group cannot take. */
  public Result<Done> canAdmit(GroupChange.Admit admit) {
    if (newestDeparted.isAfter(admit.seen())) {
      Mark.JOIN_COMES_AFTER_A_DEPARTURE.reach();
      return Result.refused(
          ErrorCode.STALE_GENERATION, "A member has come and gone since this join was sent.");
    }
    if (members.size() >= MAX_MEMBERS) {
      return Result.refused(
          ErrorCode.CONFLICT, "A group may have at most " + MAX_MEMBERS + " members.");
    }
    if (subscriptionCount() + admit.topics().size() > MAX_SUBSCRIPTIONS) {
      return Result.refused(
          ErrorCode.CONFLICT,
          "A group's members may name at most "
              + MAX_SUBSCRIPTIONS
              + " topics in all, counting each member's.");
    }
    Set<TopicName> started =
        admit.subscriptions().stream()
            .filter(subscription -> subscription.start() != null)
            .map(subscription -> subscription.layout().topic())
            .collect(Collectors.toSet());
    return admit.topics().stream()
            .allMatch(topic -> started.contains(topic) || subscribedTopic(topic).isPresent())
        ? Result.ok(Done.DONE)
        : Result.refused(ErrorCode.UNAVAILABLE, "The group changed while the member was joining.");
  }

  Group rebalance(List<GroupChange> changes) {
    Set<MemberId> releasing = Set.copyOf(released);
    Group next =
        withoutKeys(
            (member, owned) -> releasing.contains(member.id()) ? owned.revoking() : KeySet.NONE);
    Set<TopicName> unread = new HashSet<>();
    for (GroupChange change : changes) {
      if (!(change instanceof GroupChange.MarkDormant)) {
        next = next.markDormant(unread);
        unread.clear();
      }
      switch (change) {
        case GroupChange.Admit admit -> next = next.admit(admit);
        case GroupChange.Remove(var member) -> next = next.remove(member);
        case GroupChange.Relayout(var layout) -> next = next.relayout(layout);
        case GroupChange.MarkDormant(var topic, var seen) -> {
          // A member that has joined since may have earned a permit, even if it has left again.
          if (generation.equals(seen)) {
            unread.add(topic);
          }
        }
      }
    }
    return next.markDormant(unread).reassignedSince(this);
  }

  /** After a recovery nothing is known of who holds keys or permits, or of what was handed over. */
  Group restartedAt(Generation first) {
    return new Group(
        name,
        first,
        List.of(),
        List.of(),
        awakeTopics(),
        HandoverHistory.none(first),
        first,
        account);
  }

  /**
   * After an election that may have lost the last entries. Mostly it has lost none, so the members
   * keep their places and keys. Only handovers and permits may be unknown.
   */
  Group skippedTo(Generation first) {
    var unknown = new HandoverHistory(handovers.kept(), first, handovers.created());
    return new Group(name, first, members, released, awakeTopics(), unknown, first, account);
  }

  private List<SubscribedTopic> awakeTopics() {
    return subscribedTopics.stream().map(topic -> topic.withDormant(false)).toList();
  }

  Group keepingHandovers(int count) {
    return new Group(
        name,
        generation,
        members,
        released,
        subscribedTopics,
        handovers.latest(count),
        newestDeparted,
        account);
  }

  Group with(GroupAccount other) {
    return new Group(
        name, generation, members, released, subscribedTopics, handovers, newestDeparted, other);
  }

  static Failure unknownMember(GroupName group) {
    return Failure.refused(
        ErrorCode.UNKNOWN_MEMBER,
        "Group '" + group + "' has no such member: it has left or timed out, so join again.");
  }

  private Group admit(GroupChange.Admit admit) {
    if (memberWithNonce(admit.nonce()).isPresent() || canAdmit(admit) instanceof Result.Failed) {
      return this;
    }
    Group next = isUnmade() ? with(new GroupAccount(admit.owner(), 0)) : this;
    List<SubscribedTopic> added = new ArrayList<>();
    for (var subscription : admit.subscriptions()) {
      TopicLayout layout = subscription.layout();
      if (subscribedTopic(layout.topic()).isPresent()) {
        next = next.relayout(layout);
      } else {
        added.add(SubscribedTopic.from(layout, requireNonNull(subscription.start())));
      }
    }
    next = next.withTopics(Stream.concat(next.subscribedTopics.stream(), added.stream()).toList());
    next = next.withDormant(Set.copyOf(admit.topics()), false);
    List<OwnedKeys> holdings =
        admit.topics().stream()
            .map(topic -> new OwnedKeys(topic, StepFunction.NONE, KeySet.NONE))
            .toList();
    List<Member> joined = new ArrayList<>(next.members);
    joined.add(new Member(new MemberId(generation.next(), admit.nonce()), holdings));
    return next.with(joined);
  }

  private Group remove(MemberId id) {
    List<Member> rest = members.stream().filter(member -> !member.id().equals(id)).toList();
    boolean isNewest = rest.size() < members.size() && id.joined().isAfter(newestDeparted);
    return new Group(
        name,
        generation,
        rest,
        released,
        subscribedTopics,
        handovers,
        isNewest ? id.joined() : newestDeparted,
        account);
  }

  /** Takes a run of marks at once, since a member that leaves can cause a thousand. */
  private Group markDormant(Set<TopicName> topics) {
    if (topics.isEmpty()) {
      return this;
    }
    Set<TopicName> unread = new HashSet<>(topics);
    unread.removeIf(subscribersByTopic()::containsKey);
    return withDormant(unread, true);
  }

  /** A topic recreated under its name is read from its beginning, and nobody owns its keys yet. */
  private Group relayout(TopicLayout layout) {
    SubscribedTopic known = subscribedTopic(layout.topic()).orElse(null);
    if (known == null || known.layout().version() >= layout.version()) {
      return this;
    }
    if (known.layout().id().equals(layout.id())) {
      return with(new SubscribedTopic(layout, known.cursor(), known.dormant()));
    }
    return with(SubscribedTopic.from(layout, StepFunction.ZERO))
        .withoutKeys(
            (member, owned) -> owned.topic().equals(layout.topic()) ? KeySet.ALL : KeySet.NONE);
  }

  Group apply(CommitEffect plan) {
    Group next = this;
    for (CommitEffect.Advance advance : plan.advances()) {
      if (!advance.subscribedTopic().cursor().overwrite(advance.to())) {
        next = next.with(SubscribedTopic.from(advance.subscribedTopic().layout(), advance.to()));
      }
    }
    return plan.releases() ? next.release(plan.member()) : next;
  }

  private Group release(MemberId id) {
    List<MemberId> more = Stream.concat(released.stream(), Stream.of(id)).distinct().toList();
    return new Group(
        name, generation, members, more, subscribedTopics, handovers, newestDeparted, account);
  }

  private Group withoutKeys(BiFunction<Member, OwnedKeys, KeySet> which) {
    return with(
        members.stream()
            .map(
                member ->
                    new Member(
                        member.id(),
                        member.ownedKeys().stream()
                            .map(owned -> owned.without(which.apply(member, owned)))
                            .toList()))
            .toList());
  }

  private Group reassignedSince(Group before) {
    List<SubscribedTopic> topics =
        TopicIndex.replaceAll(subscribedTopics, SubscribedTopic::withoutPassedFloors);
    List<Member> assigned = Assignor.assign(members, topics, before.generation.next());
    return new Group(
        name,
        assigned.equals(before.members) ? before.generation : before.generation.next(),
        assigned,
        List.of(),
        topics,
        handovers.after(before, assigned),
        newestDeparted,
        account);
  }

  private Group withDormant(Set<TopicName> topics, boolean dormant) {
    return withTopics(
        TopicIndex.replaceAll(
            subscribedTopics,
            each -> topics.contains(each.topic()) ? each.withDormant(dormant) : each));
  }

  private Group with(List<Member> others) {
    return new Group(
        name, generation, others, released, subscribedTopics, handovers, newestDeparted, account);
  }

  private Group with(SubscribedTopic changed) {
    return withTopics(TopicIndex.replace(subscribedTopics, changed));
  }

  private Group withTopics(List<SubscribedTopic> topics) {
    return new Group(
        name, generation, members, released, topics, handovers, newestDeparted, account);
  }
}
