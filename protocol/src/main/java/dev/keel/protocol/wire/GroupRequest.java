package dev.keel.protocol.wire;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Coverage;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.topic.NameRules;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request for a group's coordinator: the leader of the vnode that its name hashes to. */
public sealed interface GroupRequest<R> extends VnodeRequest<R> {
  GroupName group();

  @Override
  default long lastHash() {
    return Ring.hashOf(group().value());
  }

  /**
   * Joins, creating the group if need be. {@code start} counts only for topics new to the group.
   *
   * @param seen the answer to a {@link GetGeneration} before the join's first copy was sent. The
   *     join fails with {@code STALE_GENERATION} once a member that joined later has gone, since
   *     that may have been its own. So a late copy brings back neither a member nor a deleted group
   * @param owner whose share of the vnode a new group takes. A gateway names its caller's, and for
   *     any other client the broker sets it
   * @param again whether the same consumer has been a member before. If the group has since lost a
   *     topic's cursor, as in a restore, a start at the latest record is then refused, since it
   *     would skip records
   */
  @Tag(301)
  record Join(
      GroupName group,
      long nonce,
      List<TopicName> topics,
      StartPosition start,
      Generation seen,
      @Nullable String owner,
      boolean again)
      implements GroupRequest<Assignment> {
    public static final int MAX_TOPICS = 1000;

    public Join {
      requireNonNull(seen);
      topics = topics.stream().distinct().toList();
      if (topics.isEmpty() || topics.size() > MAX_TOPICS) {
        throw KeelException.refused(
            ErrorCode.BAD_REQUEST, "A member must name from 1 to " + MAX_TOPICS + " topics.");
      }
      NameRules.requireOwner(owner);
    }

    /** A join that has seen no generation yet. */
    public Join(GroupName group, long nonce, List<TopicName> topics, StartPosition start) {
      this(group, nonce, topics, start, Generation.NONE, null, false);
    }

    public Join having(Generation current) {
      return new Join(group, nonce, topics, start, current, owner, again);
    }

    public Join by(@Nullable String joiner) {
      return new Join(group, nonce, topics, start, seen, joiner, again);
    }

    /** The same consumer's join as a new member. */
    public Join repeated(long newNonce) {
      return new Join(group, newNonce, topics, start, Generation.NONE, owner, true);
    }
  }

  /** Asks for the group's generation, or for the one at which it would begin. A join quotes it. */
  @Tag(320)
  record GetGeneration(GroupName group) implements GroupRequest<GetGeneration.Answer> {
    public record Answer(Generation generation) {}
  }

  /**
   * Asks for a member's current assignment, and counts as a heartbeat.
   *
   * @param recheck asks the coordinator to look first whether the topics have been made again
   * @param fetching whether it is part of a fetch, so that the member's release timeout runs
   */
  @Tag(302)
  record Sync(GroupName group, MemberId member, boolean recheck, boolean fetching)
      implements GroupRequest<Assignment> {
    public Sync(GroupName group, MemberId member, boolean recheck) {
      this(group, member, recheck, false);
    }
  }

  /** Says that a member is well behind in a topic, so that idle members may be put to work. */
  @Tag(303)
  record ReportLag(GroupName group, TopicName topic) implements GroupRequest<Done> {}

  /**
   * Commits a cursor and then, with {@code release}, gives up the keys that are being revoked.
   *
   * @param signedEnds each topic's in the order of their keys. The coordinator asks the topic about
   *     any position that they do not cover
   */
  @Tag(304)
  record Commit(
      GroupName group,
      MemberId member,
      FencingToken token,
      DecodedCursor cursor,
      boolean release,
      List<SignedEnd> signedEnds)
      implements GroupRequest<Done> {

    public Commit(
        GroupName group,
        MemberId member,
        FencingToken token,
        DecodedCursor cursor,
        boolean release) {
      this(group, member, token, cursor, release, List.of());
    }
  }

  @Tag(305)
  record Leave(GroupName group, MemberId member) implements GroupRequest<Done> {}

  @Tag(306)
  record DescribeGroup(GroupName group) implements GroupRequest<GroupDescription> {}

  /** Deletes a group that has had no member since {@code generation}; or finds it gone already. */
  @Tag(307)
  record DeleteGroup(GroupName group, Generation generation) implements GroupRequest<Done> {}

  /** Asks whether the cursor's member had committed its positions before losing those keys. */
  @Tag(308)
  record CheckCoverage(GroupName group, DecodedCursor cursor)
      implements GroupRequest<CheckCoverage.Answer> {
    public record Answer(Coverage coverage) {}
  }
}
