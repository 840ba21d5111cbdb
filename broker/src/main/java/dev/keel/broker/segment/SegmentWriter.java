package dev.keel.broker.segment;

import dev.keel.broker.clock.TimestampClock;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.Invariant;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.AcknowledgedEnd;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.topic.SegmentLoad;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest.Open;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.protocol.wire.TopicRequest.ReplaceFollower;
import dev.keel.protocol.wire.TopicRequest.Roll;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Appends producers' records to one segment, replicates them, and acknowledges them once a majority
 * has flushed. A segment has one writer for life, which never resumes once it has stopped, so every
 * copy is a prefix of one sequence.
 */
final class SegmentWriter implements SegmentTail, MeteredSegment {
  static final Failure NOT_WRITER =
      Failure.refused(ErrorCode.MOVED, "This broker is not writing that segment.");

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** A seal may have to wait until a new follower has its copy, so that copy must be small. */
  private static final long MAX_BYTES_TO_REPLACE_FOLLOWER = 32 << 20;

  /** A request to be answered once all records before {@code end} are committed. */
  private record PendingAck(long end, int bytes, Callback<Done> done) {}

  private final DataContext context;
  private final SegmentWriters owner;
  private final TopicName topic;
  private final ProducerDeduplicator deduplicator;
  private final LoadMeter meter = new LoadMeter();
  private final FollowerQuorum quorum;
  private final RevivalCheck revivalCheck;
  private final Deque<PendingAck> pendingAcks = new ArrayDeque<>(2);
  private final Deque<Batch> unannounced = new ArrayDeque<>(2);
  private final TailListeners tailListeners = new TailListeners();
  private Segment segment;
  private SegmentDescriptor descriptor;
  private long end;
  private long flushedOnMajority;
  private long overdue;
  private long committed;
  private long announced;

  /** Since when {@link #flushedOnMajority} has been behind the end without moving. */
  private long awaitingCommitNanos;

  private long bytes;
  private long batches;
  private long firstTimestampMillis;
  private long lastTimestampMillis;
  private boolean rollRequested;
  private boolean stopping;
  private boolean closed;

  SegmentWriter(DataContext context, SegmentWriters owner, Open open, int maxRecordBytes) {
    this.context = context;
    this.owner = owner;
    this.topic = open.descriptor().topic();
    this.segment = open.segment();

    this.descriptor = open.descriptor();
    this.deduplicator = new ProducerDeduplicator(segment.keys(), maxRecordBytes);
    this.end = segment.start();
    this.flushedOnMajority = end;
    this.committed = end;
    this.announced = end;
    this.lastTimestampMillis = open.notBeforeMillis();
    this.quorum = new FollowerQuorum(this, owner, context.peers(), segment.placement());
    this.revivalCheck = new RevivalCheck(context, this);
  }

  Segment segment() {
    return segment;
  }

  long end() {
    return end;
  }

  /** As it is stored with the copies. */
  Bytes descriptor() {
    return descriptor.encode();
  }

  Result<AcknowledgedEnd> reopen(SegmentDescriptor current) {
    if (current.settingsVersion() > descriptor.settingsVersion()) {
      descriptor = current;
      // Retention counts only sealed bytes, and a full disk takes no produce that would roll them.
      if (!stopping) {
        rollIfDue();
      }
    }

    long nowMillis = Math.max(lastTimestampMillis, owner.clock().nowMillis());
    long laterFromMillis = committed < end ? unannounced.getFirst().timestampMillis() : nowMillis;
    return stopping
        ? Result.failed(NOT_WRITER)
        : Result.ok(new AcknowledgedEnd(committed, nowMillis, laterFromMillis));
  }

  void produce(Produce request, Callback<Produce.Appended> done) {
    long nowMillis = owner.clock().nowMillis();
    if (!stopping && lastTimestampMillis > nowMillis + TimestampClock.MAX_LEAD_MILLIS) {
      dropFutureTimestamp(nowMillis);
    }
    if (stopping) {
      done.fail(NOT_WRITER);
      return;
    }
    if (end - segment.start() + request.sequences().length > context.maxSegmentRecords()) {
      abandon(); // Its roll is long overdue.
      done.fail(NOT_WRITER);
      return;
    }
    if (context.store().isFull() || quorum.isBlockedByFullDisks()) {
      done.fail(CopyFetcher.DISK_FULL);
      return;
    }
    Callback<ProducerDeduplicator.NewRecords> taken =
        done.delegateFailure(
            newRecords -> {
              long position = end;
              if (newRecords.count() > 0) {
                append(request, newRecords, nowMillis);
              }
              var appended =
                  new Produce.Appended(position, newRecords.duplicates(), lastTimestampMillis);
              // A duplicate waits too, so that it is acknowledged only once its original is.
              awaitCommit(
                  newRecords.records().length(), done.delegateFailure(ok -> done.ok(appended)));
            });
    taken.complete(deduplicator.accept(request, meter));
    rollIfDue();
  }

  /**
   * The fast path of a seal: accepts no more records, and reports the end once all are committed.
   */
  void stop(Callback<CopySummary> done) {
    stopping = true;
    context.store().fence(segment.id());
    awaitCommit(0, done.delegateFailure(drained -> done.ok(context.store().summary(segment.id()))));
  }

  /**
   * Drops a follower, if the other replicas hold every committed record. Until the vnode has
   * recorded the replacement, a record then needs replicas that are a majority of both placements.
   * Meanwhile no other is dropped, and the leader asks again: a refusal would cost it a roll.
   */
  void dropFollower(DiskId disk, Callback<Done> done) {
    if (!quorum.includes(disk) || quorum.awaitsReplacement()) {
      done.ok(Done.DONE);
    } else if (stopping
        || bytes > MAX_BYTES_TO_REPLACE_FOLLOWER
        || quorum.flushedLocally() < committed
        || !quorum.canDrop(disk, committed)) {
      Mark.WRITER_KEEPS_A_NEEDED_FOLLOWER.reach();
      done.refuse(ErrorCode.CONFLICT, "The segment cannot do without that follower.");
    } else {
      quorum.drop(disk);
      requestReplacementFollower(disk);
      done.ok(Done.DONE);
    }
  }

  /**
   * Runs {@code next} when the rate limit allows a copy of the segment, or at once if the segment
   * is too large to copy.
   */
  void throttleCopy(RepairRateLimiter rateLimiter, Runnable next) {
    if (bytes > MAX_BYTES_TO_REPLACE_FOLLOWER) {
      next.run();
    } else {
      rateLimiter.after(bytes, batches, next);
    }
  }

  /**
   * Stops writing for good. Uncommitted records may or may not lie within the end that a seal
   * finds.
   */
  void abandon() {
    if (closed) {
      return;
    }
    context.store().fence(segment.id());
    close();
    while (!pendingAcks.isEmpty()) {
      Mark.WRITER_ABANDONS_A_PENDING_REQUEST.reach();
      completeAck(
          pendingAcks.removeFirst(), Result.failed(NOT_WRITER.withOutcome(Outcome.UNKNOWN)));
    }
    tailListeners.abandoned();
    if (!quorum.allHave(end)) {
      requestRollWithRetry();
    }
  }

  /** None once a seal may have begun here. */
  List<DiskId> followersUnlessStopping() {
    return stopping ? List.of() : quorum.disks();
  }

  void noteTenures() {
    quorum.noteTenures();
  }

  void requestAdmission(FollowerProgress follower) {
    owner.admissionRequests().add(follower);
  }

  boolean hasUnavailableFollower() {
    return !quorum.allCount();
  }

  boolean isMajorityUnreachable() {
    return quorum.isMajorityUnreachable();
  }

  /** Abandons the segment if its records can never be committed, so that producers do not wait. */
  void onFollowerFull() {
    if (committed < end && quorum.isBlockedByFullDisks()) {
      abandon();
    }
  }

  Term openedIn() {
    return descriptor.openedIn();
  }

  @Override
  public TopicName topic() {
    return topic;
  }

  @Override
  public SegmentLoad readMeter(Duration period) {
    return meter.read(topic, segment.id(), period);
  }

  /** Commits as far as the quorum allows, and acknowledges the requests up to there. */
  void advance() {
    if (owner.hasStalled()) {
      abandon();
    }
    if (closed) {
      return;
    }
    long flushedBefore = flushedOnMajority;
    flushedOnMajority = quorum.flushedOnMajority(flushedOnMajority);
    // A record that one replica lacks must be known to be older than any revival from that one.
    long confirmed = Math.min(flushedOnMajority, revivalCheck.confirmed());
    committed = Math.max(committed, Math.max(confirmed, quorum.flushedEverywhere()));
    while (!pendingAcks.isEmpty() && pendingAcks.getFirst().end() <= committed) {
      completeAck(pendingAcks.removeFirst(), Result.ok(Done.DONE));
    }
    if (stopping && pendingAcks.isEmpty()) {
      close();
    }
    // Waiting for the slowest replica is mostly quicker than asking the vnode, and than
    // asking the gate, since a permit covers only what every follower has.
    boolean awaitsAll = !closed && quorum.allCount();
    if (!closed && committed < flushedOnMajority && (!awaitsAll || isOneLate())) {

      revivalCheck.confirm(flushedOnMajority);
    }
    announce(
        awaitsAll && !tailListeners.isEmpty()
            ? Math.min(committed, Math.max(overdue, quorum.flushedOnAll()))
            : committed);
    if (flushedOnMajority > flushedBefore) {
      long now = context.loop().nanoTime();
      owner.announcementTimer().noteCommitTime(now - awaitingCommitNanos);
      awaitingCommitNanos = now;
      if (flushedOnMajority > announced) {
        owner.announcementTimer().add(this, flushedOnMajority);
      }
    }
  }

  private boolean isOneLate() {
    return quorum.flushedEverywhere() < overdue || !quorum.allAreDue(flushedOnMajority);
  }

  /** The records up to {@code position} have waited long enough for the slowest replica. */
  void stopWaitingFor(long position) {
    overdue = Math.max(overdue, position);
    quorum.markLateIfBehind(position);
    advance();
  }

  /** Tells the streams of the committed records up to {@code position}. */
  private void announce(long position) {
    List<Batch> fresh = new ArrayList<>(2);
    while (!unannounced.isEmpty() && unannounced.getFirst().end() <= position) {
      fresh.add(unannounced.removeFirst());
    }
    announced = Math.max(announced, position);
    if (!fresh.isEmpty() || closed) {
      tailListeners.advanced(fresh);
    }
  }

  /**
   * Timestamps never fall within a segment, since a seek bisects them. Only a new segment can start
   * lower.
   */
  private void dropFutureTimestamp(long nowMillis) {
    if (end == segment.start()) {
      lastTimestampMillis = nowMillis;
    } else {
      abandon();
    }
  }

  private void append(Produce request, ProducerDeduplicator.NewRecords newRecords, long nowMillis) {
    lastTimestampMillis = Math.max(lastTimestampMillis, nowMillis);
    firstTimestampMillis = end == segment.start() ? lastTimestampMillis : firstTimestampMillis;
    Batch plain =
        new Batch(
            end,
            newRecords.count(),
            lastTimestampMillis,
            newRecords.producer(),
            newRecords.lastSequence(),
            newRecords.records(),
            newRecords.flags());
    Batch batch =
        request.claim() == null ? plain : plain.named(request.producer(), request.sequences());
    end = batch.end();
    Invariant.check(
        end <= segment.positionLimit(), "a segment is rolled before its position limit");
    bytes += batch.records().length();
    batches++;
    context.traffic().produced(batch);
    if (batch.position() == flushedOnMajority) {
      awaitingCommitNanos = context.loop().nanoTime();
    }
    unannounced.add(batch);
    if (batch.position() == segment.start()) {
      context.describe(descriptor);
    }
    context.store().append(segment.id(), batch);
    context
        .store()
        .afterFlush(
            () -> {
              quorum.flushedLocally(batch.end());
              advance();
            });
    quorum.offer(batch);
  }

  /** Checked only on a produce or a change of settings, so an idle segment costs no timer. */
  private void rollIfDue() {
    TopicSettings settings = descriptor.settings();
    boolean due =
        bytes >= settings.rollAtBytes()
            || end - segment.start() >= context.maxSegmentRecords() / 2
            || (bytes > 0 && lastTimestampMillis - firstTimestampMillis >= settings.rollAtMillis())
            || deduplicator.needsRoll(context.loop().wallMillis());
    if (due && !rollRequested) {
      rollRequested = true;
      context
          .router()
          .call(new Roll(topic, segment.id(), true), REQUEST_TIMEOUT, this::onRollAnswered);
    }
  }

  /** There may be no further produce to ask again, as on a full disk. */
  private void onRollAnswered(Result<Done> result) {
    rollRequested = false;
    if (!stopping && result instanceof Result.Failed<Done>(var failure) && failure.isTransient()) {
      rollIfDue();
    }
  }

  /** Only a seal can now fill the copies that are behind, and an idle range would get none. */
  private void requestRollWithRetry() {
    context
        .router()
        .call(
            new Roll(topic, segment.id()),
            REQUEST_TIMEOUT,
            result -> {
              if (result instanceof Result.Failed<Done>(var failure) && failure.isTransient()) {
                requestRollWithRetry();
              }
            });
  }

  /** The vnode does not know that a follower is missing, so the writer retries until it answers. */
  private void requestReplacementFollower(DiskId dropped) {
    if (!stopping) {
      context
          .router()
          .call(
              new ReplaceFollower(topic, segment.id(), dropped),
              REQUEST_TIMEOUT,
              Callback.of(
                  this::applyPlacement,
                  failure -> {
                    if (failure.isTransient()) {
                      requestReplacementFollower(dropped);
                    }
                  }));
    }
  }

  private void applyPlacement(Placement placement) {
    if (!closed) {
      segment = segment.placedOn(placement);
      quorum.addFollowers(placement);
    }
  }

  private void awaitCommit(int heldBytes, Callback<Done> done) {
    pendingAcks.add(new PendingAck(end, heldBytes, done));
    owner.addUncommittedBytes(heldBytes);
    if (committed == end) {
      advance();
    }
  }

  private void completeAck(PendingAck waiter, Result<Done> result) {
    owner.addUncommittedBytes(-waiter.bytes());
    waiter.done().complete(result);
  }

  private void close() {
    closed = true;
    stopping = true;
    owner.remove(this);
    quorum.close();
  }

  @Override
  public KeyRange keys() {
    return segment.keys();
  }

  @Override
  public long committed() {
    return committed;
  }

  @Override
  public long announced() {
    return announced;
  }

  @Override
  public long onAllFollowers() {
    return quorum.flushedOnAll();
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  @Override
  public void addListener(Listener listener) {
    tailListeners.add(listener);
  }

  @Override
  public void removeListener(Listener listener) {
    tailListeners.remove(listener);
  }
}
