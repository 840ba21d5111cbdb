package dev.keel.broker.segment;

import dev.keel.broker.clock.TimestampClock;
import dev.keel.protocol.Invariant;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.WriterProgress;
import dev.keel.protocol.topic.SegmentLoad;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.topic.TopicSettings;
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
 * The one writer that a segment ever has. Because no other may append, and this one never resumes
 * once it has stopped, every copy is a prefix of one sequence.
 */
final class SegmentWriter implements SegmentTail {
  static final Failure GONE =
      Failure.refused(ErrorCode.MOVED, "This broker is not writing that segment.");

  private static final Duration ASKING_LIMIT = Duration.ofSeconds(5);

  /** A seal may have to wait until a new follower has its copy, so that must be quick to make. */
  private static final long MOST_BYTES_TO_HAND_ON = 32 << 20;

  /** Someone to be answered once all records before {@code end} are committed. */
  private record Waiting(long end, int bytes, Callback<Done> done) {}

  private final DataContext context;
  private final SegmentWriters owner;
  private final TopicName topic;

  private final ProducerDeduplicator deduplicator;
  private final LoadMeter meter = new LoadMeter();
  private final FollowerQuorum quorum;
  private final Deque<Waiting> waiting = new ArrayDeque<>(2);
  private final Deque<Batch> unannounced = new ArrayDeque<>(2);
  private final TailListeners tailListeners = new TailListeners();
  private Segment segment;
  private TopicSettings settings;
  private long end;
  private long flushedHere;
  private long committed;
  private long announced;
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
    this.topic = open.topic();
    this.segment = open.segment();

    this.settings = open.settings();
    this.deduplicator =
        new ProducerDeduplicator(
            segment.keys(), open.producers(), maxRecordBytes, context.loop().wallMillis());
    this.end = segment.start();
    this.flushedHere = end;
    this.committed = end;
    this.announced = end;
    this.lastTimestampMillis = open.notBeforeMillis();
    this.quorum = new FollowerQuorum(this, owner, context.peers(), segment.placement());
  }

  Segment segment() {
    return segment;
  }

  long end() {
    return end;
  }

  Result<WriterProgress> reopen(TopicSettings current) {
    settings = current;
    return stopping ? Result.failed(GONE) : Result.ok(new WriterProgress(committed));
  }

  void produce(Produce request, Callback<Done> done) {
    owner.clock().pollIfDue(segment.placement());
    long nowMillis = owner.clock().nowMillis();
    if (!stopping && lastTimestampMillis > nowMillis + TimestampClock.MAX_LEAD_MILLIS) {
      dropFutureTimestamp(nowMillis);
    }
    if (stopping) {
      done.fail(GONE);
      return;
    }
    if (context.store().isFull() || quorum.lacksRoom()) {
      done.fail(CopyFetcher.NO_ROOM);
      return;
    }
    Callback<ProducerDeduplicator.Fresh> taken =
        done.delegateFailure(
            fresh -> {
              if (fresh.count() > 0) {
                append(request.producer(), fresh, nowMillis);
              }
              // A duplicate waits too, so that it is acknowledged only once its original is.
              awaitCommit(fresh.records().length(), done);
            });
    taken.complete(deduplicator.accept(request, meter));
    rollIfDue();
  }

  /** The short form of a seal: takes no more, and reports the end once a majority holds it all. */
  void stop(Callback<CopySummary> done) {
    stopping = true;
    context.store().fence(segment.id());
    awaitCommit(0, done.delegateFailure(drained -> done.ok(context.store().summary(segment.id()))));
  }

  /**
   * Counts on a follower no more, if the others hold all that is committed. Until the vnode has
   * recorded its substitute, a record then needs replicas that are a majority both before and
   * after.
   */
  void dismiss(DiskId disk, Callback<Done> done) {
    if (!quorum.includes(disk)) {
      done.ok(Done.DONE);
    } else if (stopping
        || bytes > MOST_BYTES_TO_HAND_ON
        || flushedHere < committed
        || !quorum.canSpare(disk, committed)) {
      done.refuse(ErrorCode.CONFLICT, "The segment cannot do without that follower.");
    } else {
      quorum.dismiss(disk);
      askForSubstitute(disk);
      done.ok(Done.DONE);
    }
  }

  /**
   * Runs {@code next} when a copy of the segment has had its time, or at once if it is too large.
   */
  void awaitTurnToCopy(RepairRateLimiter rateLimiter, Runnable next) {
    if (bytes > MOST_BYTES_TO_HAND_ON) {
      next.run();
    } else {
      rateLimiter.after(bytes, batches, next);
    }
  }

  /**
   * Gives up for good. What is not committed may or may not lie within the end that a sealer finds.
   */
  void abandon() {
    if (closed) {
      return;
    }
    context.store().fence(segment.id());
    close();
    while (!waiting.isEmpty()) {
      answer(waiting.removeFirst(), Result.failed(GONE.withOutcome(Outcome.UNKNOWN)));
    }
    tailListeners.abandoned();
    if (!quorum.allHave(end)) {
      insistOnRoll();
    }
  }

  boolean missesAFollower() {
    return !quorum.allTakeRecords();
  }

  boolean isCutOff() {
    return quorum.isCutOff();
  }

  /** Gives up if what it has taken can never be committed, so that its producers are not kept. */
  void onFollowerFull() {
    if (committed < end && quorum.lacksRoom()) {
      abandon();
    }
  }

  SegmentLoad readMeter(Duration period) {
    return meter.read(topic, segment.id(), period);
  }

  /** Commits as far as a majority has flushed, and answers those who waited for that. */
  void advance() {
    if (closed) {
      return;
    }
    long before = committed;
    committed = quorum.flushedOnMajority(flushedHere, committed);
    while (!waiting.isEmpty() && waiting.getFirst().end() <= committed) {
      answer(waiting.removeFirst(), Result.ok(Done.DONE));
    }
    if (stopping && waiting.isEmpty()) {
      close();
    }
    // A permit covers only what every follower has, and the last one is quicker than the gate.
    boolean awaitsAll = !closed && !tailListeners.isEmpty() && quorum.allTakeRecords();
    announce(awaitsAll ? Math.min(committed, quorum.flushedOnAll()) : committed);
    if (committed > Math.max(before, announced)) {
      owner.announcementTimer().add(this, committed);
    }
  }

  /** Tells the streams of the committed records up to {@code position}. */
  void announce(long position) {
    List<Batch> fresh = new ArrayList<>(2);
    while (!unannounced.isEmpty() && unannounced.getFirst().end() <= position) {
      fresh.add(unannounced.removeFirst());
    }
    announced = Math.max(announced, position);
    if (!fresh.isEmpty() || closed) {
      tailListeners.advanced(fresh);
    }
  }

  /** Timestamps never fall within a segment, since a seek bisects them. Only a new one can. */
  private void dropFutureTimestamp(long nowMillis) {
    if (end == segment.start()) {
      lastTimestampMillis = nowMillis;
    } else {
      abandon();
    }
  }

  private void append(ProducerId producer, ProducerDeduplicator.Fresh fresh, long nowMillis) {
    lastTimestampMillis = Math.max(lastTimestampMillis, nowMillis);
    firstTimestampMillis = end == segment.start() ? lastTimestampMillis : firstTimestampMillis;
    Batch batch =
        new Batch(
            end,
            fresh.count(),
            lastTimestampMillis,
            producer,
            fresh.lastSequence(),
            fresh.records());
    end = batch.end();
    Invariant.check(
        end <= segment.positionLimit(), "a segment is rolled before its position limit");
    bytes += batch.records().length();
    batches++;
    unannounced.add(batch);
    context.store().append(segment.id(), batch);
    context
        .store()
        .afterFlush(
            () -> {
              flushedHere = batch.end();
              advance();
            });
    quorum.offer(batch);
  }

  /**
   * Checked only on a produce, so an idle segment costs no timer and is never rolled for its age.
   */
  private void rollIfDue() {
    boolean due =
        bytes >= settings.rollAtBytes()
            || end - segment.start() >= Segment.MAX_RECORDS / 2
            || (bytes > 0 && lastTimestampMillis - firstTimestampMillis >= settings.rollAtMillis())
            || deduplicator.isCrowded(context.loop().wallMillis());
    if (due && !rollRequested) {
      rollRequested = true;
      context
          .router()
          .call(new Roll(topic, segment.id()), ASKING_LIMIT, result -> rollRequested = false);
    }
  }

  /** Only a seal can now fill the copies that are behind, and an idle range would get none. */
  private void insistOnRoll() {
    context
        .router()
        .call(
            new Roll(topic, segment.id()),
            ASKING_LIMIT,
            result -> {
              if (result instanceof Result.Failed<Done>(var failure) && failure.isTransient()) {
                insistOnRoll();
              }
            });
  }

  /** The vnode does not know that a follower is missing, so it is asked until it answers. */
  private void askForSubstitute(DiskId dismissed) {
    if (!stopping) {
      context
          .router()
          .call(
              new ReplaceFollower(topic, segment.id(), dismissed),
              ASKING_LIMIT,
              Callback.of(
                  this::adopt,
                  failure -> {
                    if (failure.isTransient()) {
                      askForSubstitute(dismissed);
                    }
                  }));
    }
  }

  private void adopt(Placement placement) {
    if (!closed) {
      segment = segment.placedOn(placement);
      quorum.enlist(placement);
    }
  }

  private void awaitCommit(int heldBytes, Callback<Done> done) {
    waiting.add(new Waiting(end, heldBytes, done));
    owner.hold(heldBytes);
    if (committed == end) {
      advance();
    }
  }

  private void answer(Waiting waiter, Result<Done> result) {
    owner.hold(-waiter.bytes());
    waiter.done().complete(result);
  }

  private void close() {
    closed = true;
    stopping = true;
    owner.remove(this);
    quorum.disband();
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
  public void listen(Listener listener) {
    tailListeners.add(listener);
  }

  @Override
  public void forget(Listener listener) {
    tailListeners.remove(listener);
  }
}
