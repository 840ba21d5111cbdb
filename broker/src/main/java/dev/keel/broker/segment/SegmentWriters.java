package dev.keel.broker.segment;

import static java.util.Objects.requireNonNullElse;

import dev.keel.broker.clock.TimestampClock;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.AcknowledgedEnd;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest.DropFollower;
import dev.keel.protocol.wire.DataRequest.Open;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.rpc.ConnectionPool;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The segments that this boot of the broker is writing. */
public final class SegmentWriters implements ConnectionPool.Listener {
  private static final long MAX_UNCOMMITTED_BYTES = 128 << 20;
  private static final Failure NO_FOLLOWER =
      Failure.refused(ErrorCode.UNAVAILABLE, "This broker reaches no follower of that segment.");

  private final DataContext context;
  private final Map<SegmentId, SegmentWriter> writing = new LinkedHashMap<>();
  private final Map<DiskId, Replicator> replicators = new HashMap<>();

  private final Map<SegmentId, List<DiskId>> followersAtRecovery = new HashMap<>();
  private final LoadShedder shedder;
  private final LoadReporter loads;
  private final AppendAdmission admission;
  private final FollowerAdmissionRequests admissionRequests;
  private final RepairRateLimiter followerDropLimiter;
  private final AnnouncementTimer announcementTimer;
  private final TimestampClock clock;
  private final DataLoopStalls stalls;
  private final Deferred notingTenures;
  private Map<DiskId, BrokerLiveness> liveness = Map.of();
  private long uncommittedBytes;

  public SegmentWriters(DataContext context) {
    this.context = context;
    this.shedder = new LoadShedder(context, writing);
    this.loads = new LoadReporter(context, shedder);
    this.admission =
        new AppendAdmission(
            context.loop(), context.store()::isOverloaded, context.store()::reserveFor);
    this.admissionRequests = new FollowerAdmissionRequests(context);
    this.followerDropLimiter = new RepairRateLimiter(context.loop());
    this.announcementTimer = new AnnouncementTimer(context.loop());
    this.clock = new TimestampClock(context.loop(), context.self(), context.peers());
    this.stalls = new DataLoopStalls(context.loop(), () -> abandonAll(writer -> true));
    this.notingTenures =
        new Deferred(context.loop(), () -> writing.values().forEach(SegmentWriter::noteTenures));
    context.peers().listen(this);
  }

  /** Opens a segment, unless another boot was to write it or this one has stopped writing it. */
  public void open(Open request, int maxRecordBytes, Callback<AcknowledgedEnd> done) {
    clock.whenCompared(
        request.segment().placement(), () -> done.complete(open(request, maxRecordBytes)));
  }

  private Result<AcknowledgedEnd> open(Open request, int maxRecordBytes) {
    Segment segment = request.segment();
    SegmentWriter writer = writing.get(segment.id());
    if (writer == null) {
      if (!isMine(segment)
          || context.predatesRecovery(request.descriptor())
          || context.store().isFenced(segment.id())) {
        return Result.failed(SegmentWriter.NOT_WRITER);
      }
      if (isMajorityUnreachable(segment.placement())) {
        return Result.failed(NO_FOLLOWER);
      }
      writer = new SegmentWriter(context, this, request, maxRecordBytes);
      writing.put(segment.id(), writer);
    }
    return writer.reopen(request.descriptor());
  }

  public void produce(Produce request, Callback<Produce.Appended> done) {
    SegmentWriter writer = writing.get(request.segment());
    if (writer != null) {
      clock.whenCompared(writer.segment().placement(), () -> admit(request, done));
    } else {
      done.fail(SegmentWriter.NOT_WRITER);
    }
  }

  private void admit(Produce request, Callback<Produce.Appended> done) {
    admission.admit(request.records().length(), done, () -> produceAdmitted(request, done));
  }

  private void produceAdmitted(Produce request, Callback<Produce.Appended> done) {
    SegmentWriter writer = writing.get(request.segment());
    if (writer == null) {
      done.fail(SegmentWriter.NOT_WRITER);
    } else if (uncommittedBytes > MAX_UNCOMMITTED_BYTES) {
      done.fail(AppendAdmission.OVERLOADED);
    } else {
      loads.note(writer);
      writer.produce(request, done);
    }
  }

  public void stop(Segment segment, Callback<CopySummary> done) {
    SegmentWriter writer = writing.get(segment.id());
    if (writer != null) {
      writer.stop(done);
    } else if (isMine(segment) && !context.store().isFenced(segment.id())) {
      context.store().fence(segment.id()); // It was never opened, and now it never will be.
      done.ok(CopySummary.EMPTY);
    } else {
      done.fail(SegmentWriter.NOT_WRITER);
    }
  }

  /** Rate-limited, since the whole segment will be copied to the replacement follower. */
  public void dropFollower(DropFollower request, Callback<Done> done) {
    SegmentWriter writer = writing.get(request.segment());
    if (writer == null) {
      done.fail(SegmentWriter.NOT_WRITER);
    } else {
      writer.throttleCopy(followerDropLimiter, () -> writer.dropFollower(request.follower(), done));
    }
  }

  /** Stops writing a segment at once, if it is being written here. */
  public void abandon(SegmentId segment) {
    SegmentWriter writer = writing.get(segment);
    if (writer != null) {
      writer.abandon();
    }
  }

  /** Abandons every segment of the topic with a number below {@code lowestKept}. */
  void abandonBelow(SegmentId lowestKept) {
    abandonAll(
        writer ->
            writer.segment().id().topic().equals(lowestKept.topic())
                && writer.segment().id().number() < lowestKept.number());
  }

  public void update(ClusterView view) {
    shedder.update(view);
    liveness = view.liveness();
    replicators.forEach((disk, replicator) -> replicator.noteTenure(view.tenureOf(disk)));
  }

  /** The load to gossip. */
  public int writeLoad() {
    return shedder.announcedLoad();
  }

  /**
   * When two followers are overdue and none is prompt, the likely cause is this broker's link,
   * unless they call themselves slow.
   */
  public boolean isNetworkSlow() {
    return replicators.entrySet().stream()
                .filter(each -> each.getValue().isOverdue() && !isSlow(each.getKey()))
                .count()
            >= 2
        && replicators.values().stream().noneMatch(Replicator::hasBeenPromptLately);
  }

  public boolean isEmpty() {
    return writing.isEmpty();
  }

  /** The topic of a segment that is being written here, as its vnode named it. */
  public @Nullable TopicName topicOf(SegmentId segment) {
    SegmentWriter writer = writing.get(segment);
    return writer == null ? null : writer.topic();
  }

  public @Nullable SegmentTail tail(SegmentId segment) {
    return writing.get(segment);
  }

  @Override
  public void up(DiskId peer) {
    replicatorTo(peer).onConnected();
  }

  /**
   * A writer that cannot reach a majority can commit nothing, so it abandons its segment and its
   * clients look up the successor. Records stop waiting for a follower that is down.
   */
  @Override
  public void down(DiskId peer) {
    abandonAll(SegmentWriter::isMajorityUnreachable);
    writing.values().stream()
        .filter(writer -> writer.announced() < writer.end())
        .toList()
        .forEach(SegmentWriter::advance);
  }

  /**
   * Abandons the segments with an unavailable follower, for a broker in a minority. The majority
   * may revive such a segment from that follower, and records acknowledged here after the partition
   * healed would then be lost.
   */
  public void abandonUnderReplicated() {
    abandonAll(SegmentWriter::hasUnavailableFollower);
  }

  /** After a stall its segments may have been revived, and no record there may be acknowledged. */
  boolean hasStalled() {
    return stalls.hasStalled();
  }

  public void abandonEvery() {
    abandonAll(writer -> true);
  }

  /** Abandons the segments whose opening the vnode may have lost, since its term has jumped. */
  public void abandonOpenedBefore(LeaderHint jumped) {
    Ring ring = context.router().ring();
    abandonAll(
        writer ->
            jumped.term().hasJumpedSince(writer.openedIn())
                && ring.ownerOf(writer.topic().value()).equals(jumped.vnode()));
  }

  /** Abandons the segments whose vnodes have since been recovered, and may not know them. */
  public void abandonPredatingRecovery() {
    Ring ring = context.router().ring();
    for (SegmentWriter writer : List.copyOf(writing.values())) {
      if (ring.predatesRecovery(writer.topic().value(), writer.segment().id().number())) {
        followersAtRecovery.put(writer.segment().id(), writer.followersUnlessStopping());
        writer.abandon();
      }
    }
  }

  /**
   * Empty unless the segment was being written here until its vnode's recovery. It forgets them.
   */
  List<DiskId> takeFollowersAtRecovery(SegmentId segment) {
    return requireNonNullElse(followersAtRecovery.remove(segment), List.of());
  }

  FollowerAdmissionRequests admissionRequests() {
    return admissionRequests;
  }

  AnnouncementTimer announcementTimer() {
    return announcementTimer;
  }

  TimestampClock clock() {
    return clock;
  }

  AppendAdmission admission() {
    return admission;
  }

  Replicator replicatorTo(DiskId disk) {
    return replicators.computeIfAbsent(
        disk,
        unused -> new Replicator(context, disk, () -> uncommittedBytes, notingTenures::request));
  }

  void addUncommittedBytes(int bytes) {
    uncommittedBytes += bytes;
  }

  void remove(SegmentWriter writer) {
    writing.remove(writer.segment().id());
  }

  private boolean isSlow(DiskId disk) {
    BrokerLiveness seen = liveness.get(disk);
    return seen != null && seen.condition().slow();
  }

  private void abandonAll(Predicate<SegmentWriter> test) {
    writing.values().stream().filter(test).toList().forEach(SegmentWriter::abandon);
  }

  private boolean isMine(Segment segment) {
    return segment.placement().writer().equals(context.self())
        && segment.placement().boot().equals(context.boot())
        && segment.placement().tenureOf(context.self()).equals(context.tenure());
  }

  private boolean isMajorityUnreachable(Placement placement) {
    long reachable =
        placement.followers().stream().filter(disk -> !context.peers().isDown(disk)).count();
    return 1 + reachable < placement.majority();
  }
}
