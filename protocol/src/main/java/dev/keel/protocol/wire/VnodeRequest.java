package dev.keel.protocol.wire;

import dev.keel.common.Done;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.FetchClaim;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.TopicHit;
import dev.keel.protocol.segment.FollowerTenure;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentLoad;
import dev.keel.protocol.topic.TailMark;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request for the leader of one vnode. */
public sealed interface VnodeRequest<R> extends Request<R>
    permits TopicRequest, GroupRequest, VnodeRequest.ById {
  default VnodeId vnodeIn(Ring ring) {
    return ring.at(lastHash()).id();
  }

  /**
   * The highest hash on the ring that the request concerns. A split takes the upper half of an arc,
   * so a vnode whose arc ends below this was chosen by an old ring, and refuses the request.
   */
  long lastHash();

  /** Whether the request is read-only, and hands out no writer, assignment or permit. */
  default boolean isServedInMinority() {
    return (this instanceof ById
            && !(this instanceof RevokePermits)
            && !(this instanceof ConfirmFetches))
        || this instanceof TopicRequest.DescribeTopic
        || this instanceof GroupRequest.DescribeGroup;
  }

  /** A request that names its vnode, since it concerns no one topic or group. */
  sealed interface ById<R> extends VnodeRequest<R> {
    VnodeId vnode();

    @Override
    default VnodeId vnodeIn(Ring ring) {
      return vnode();
    }

    @Override
    default long lastHash() {
      return Long.MIN_VALUE;
    }
  }

  @Tag(401)
  record ListTopics(VnodeId vnode, long lastHash) implements ById<Listing> {}

  @Tag(402)
  record ListGroups(VnodeId vnode, long lastHash) implements ById<Listing> {}

  record Listing(List<String> names) {}

  /** Asks for the present epoch of one name in each topic that has the name. */
  @Tag(465)
  record ListLeaderEpochs(VnodeId vnode, long lastHash, ProducerId name)
      implements ById<ListLeaderEpochs.Epochs> {
    public record Epochs(Map<String, LeaderEpoch> byTopic) {}
  }

  @Tag(450)
  record SearchTopics(VnodeId vnode, long lastHash, SearchQuery query)
      implements ById<SearchTopics.Hits> {
    public record Hits(List<TopicHit> page, int matches) {}

    public SearchTopics with(SearchQuery other) {
      return new SearchTopics(vnode, lastHash, other);
    }
  }

  /**
   * It also makes the broker sample its groups' lag. With a {@code topic}, only groups that read it
   * match. With a {@code state}, only those that were last sampled in it do.
   */
  @Tag(451)
  record SearchGroups(
      VnodeId vnode,
      long lastHash,
      SearchQuery query,
      @Nullable TopicName topic,
      @Nullable GroupState state)
      implements ById<SearchGroups.Hits> {
    /** {@code unsampled} groups have no recent sample, and match but for the state. */
    public record Hits(List<GroupHit> page, int matches, int unsampled) {}

    public SearchGroups(
        VnodeId vnode, long lastHash, SearchQuery query, @Nullable TopicName topic) {
      this(vnode, lastHash, query, topic, null);
    }

    public SearchGroups with(SearchQuery other) {
      return new SearchGroups(vnode, lastHash, other, topic, state);
    }
  }

  @Tag(403)
  record Inspect(VnodeId vnode) implements ById<VnodeStatus> {}

  /** Asks the coordinator about the batches that a broker has ready for members. */
  @Tag(404)
  record ConfirmFetches(VnodeId vnode, List<FetchClaim> claims)
      implements ById<ConfirmFetches.Decisions>, BetweenBrokers {
    /** Claims by their index. All that are not refused stand, and earn a permit unless listed. */
    public record Decisions(Map<Integer, Failure> refusals, List<Integer> withoutPermit) {}

    @Override
    public long lastHash() {
      long last = Long.MIN_VALUE;
      for (FetchClaim claim : claims) {
        last = Math.max(last, Ring.hashOf(claim.memberRef().group().value()));
      }
      return last;
    }
  }

  /** Revokes these groups' permits, so that no writer delivers anything new under them. */
  @Tag(405)
  record RevokePermits(VnodeId vnode, List<GroupTopic> readers, long lastHash)
      implements ById<RevokePermits.Revoked>, BetweenBrokers {
    /** A group, in one of the vnode's topics. */
    public record GroupTopic(GroupName group, TopicId topic) {}

    /**
     * The indexes of the permits that are revoked: at least one. The rest must be requested again.
     */
    public record Revoked(List<Integer> indexes) {}
  }

  /** Asks, for a writer, that new tenures of its segments' followers be admitted. */
  @Tag(455)
  record AdmitFollowers(VnodeId vnode, long lastHash, List<FollowerTenure> followers)
      implements ById<AdmitFollowers.Refusals>, BetweenBrokers {
    /** The indexes of those that never will be, since their segments' seals have begun. */
    public record Refusals(List<Integer> indexes) {}
  }

  /** Reports the load of the segments that are not quiet. */
  @Tag(406)
  record ReportLoad(VnodeId vnode, List<SegmentLoad> loads) implements ById<Done>, BetweenBrokers {}

  /**
   * Reports a replica's damaged copies, some of which may be of this vnode's segments. {@code ends}
   * has how far each has been repaired.
   */
  @Tag(407)
  record ReportDamage(VnodeId vnode, DiskId replica, Map<SegmentId, Long> ends, long lastHash)
      implements ById<ReportDamage.Accepted>, BetweenBrokers {
    /** The segments whose damaged versions the vnode still needs. */
    public record Accepted(List<SegmentId> segments) {}
  }

  /**
   * Asks which of a broker's copies this vnode needs.
   *
   * @param unheardOf those of the copies that their vnode may never have heard of: it has said so,
   *     or they are older than its recovery, or no vnode has their topic. Each goes only to the
   *     vnode that has its topic's name
   * @param empty the segments of which the broker has only a descriptor
   */
  @Tag(430)
  record FindNeededCopies(
      VnodeId vnode,
      DiskId holder,
      List<SegmentId> copies,
      long lastHash,
      List<Described> unheardOf,
      List<SegmentId> empty)
      implements ById<FindNeededCopies.Needed>, BetweenBrokers {
    /** Part of a copy's descriptor, and where the copy ends. */
    public record Described(TopicName topic, long layoutVersion, Segment segment, long end) {}

    /**
     * The answer.
     *
     * @param owned those of the copies' topics that are this vnode's, so that no other has a say
     * @param neverOpened the copies to ask about again as {@code unheardOf}
     * @param tails for the copies that have records which the topic has left out, or may have
     */
    public record Needed(
        List<SegmentId> segments,
        Map<TopicId, CurrentSettings> owned,
        List<SegmentId> neverOpened,
        Map<SegmentId, TailMark> tails) {}

    /** What a new descriptor of the topic would say. */
    public record CurrentSettings(TopicSettings settings, long version, Term term) {}
  }

  /**
   * Asks whether this vnode still takes a broker for a replica of segments that it has deleted. If
   * so, the broker is given the task of completing all its copies of their topics.
   */
  @Tag(431)
  record CheckDeletions(VnodeId vnode, long lastHash, DiskId holder, List<SegmentId> deleted)
      implements ById<CheckDeletions.TakenBack>, BetweenBrokers {
    /** For each topic of which that is so, the number of a segment that it has yet to open. */
    public record TakenBack(List<SegmentId> unopened) {}
  }
}
