package dev.keel.broker.segment;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Completes this broker's copies in the background: a few at a time, each once, at a bounded rate.
 */
final class Backfill {
  private static final int MAX_RUNNING = 4;
  private static final int MAX_JOBS = 4096;

  private record Job(CopyFetcher.Target target, Callback<Done> done) {}

  private final CopyFetcher copyFetcher;
  private final RepairRateLimiter rateLimiter;
  private final Deferred starting;
  private final Map<SegmentId, Job> jobs = new HashMap<>();
  private final SequencedSet<SegmentId> queued = new LinkedHashSet<>();

  Backfill(Loop loop, CopyFetcher copyFetcher) {
    this.copyFetcher = copyFetcher;
    this.rateLimiter = new RepairRateLimiter(loop);
    this.starting = new Deferred(loop, this::startQueued);
  }

  /**
   * A long fill outlasts the request's timeout, so a retry takes over the earlier request's job.
   */
  void fill(CopyFetcher.Target target, Callback<Done> done) {
    Job earlier = jobs.get(target.segment());
    if (copyFetcher.isComplete(target)) {
      done.ok(Done.DONE);
    } else if (earlier != null) {
      jobs.put(target.segment(), new Job(target, done));
      earlier.done().refuse(ErrorCode.UNAVAILABLE, "A later request has taken this one's place.");
    } else if (jobs.size() >= MAX_JOBS) {
      done.refuse(ErrorCode.OVERLOADED, "Too many copies are waiting to be filled.");
    } else {
      jobs.put(target.segment(), new Job(target, done));
      queued.add(target.segment());
      starting.request();
    }
  }

  /**
   * Fills a copy ahead of those that are queued, since a seal may be waiting for it. If a fill is
   * under way already, {@code done} never runs.
   */
  void prioritize(CopyFetcher.Target target, Callback<Done> done) {
    if (!jobs.containsKey(target.segment())) {
      fill(target, done);
    }
    if (queued.contains(target.segment())) {
      queued.addFirst(target.segment());
    }
  }

  private void startQueued() {
    while (jobs.size() - queued.size() < MAX_RUNNING && !queued.isEmpty()) {
      proceed(queued.removeFirst());
    }
  }

  private void proceed(SegmentId segment) {
    CopyFetcher.Target target = requireNonNull(jobs.get(segment)).target();
    if (copyFetcher.isComplete(target)) {
      finish(segment, Result.ok(Done.DONE));
    } else {
      copyFetcher.fetchChunk(
          target,
          false,
          Callback.of(
              chunk -> rateLimiter.after(chunk, () -> proceed(segment)),
              failure -> finish(segment, Result.failed(failure))));
    }
  }

  private void finish(SegmentId segment, Result<Done> result) {
    requireNonNull(jobs.remove(segment)).done().complete(result);
    starting.request();
  }
}
