package dev.keel.broker.segment;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** Fills copies in the background: a few at a time, each once, and all at a bounded rate. */
final class Backfill {
  private static final int MAX_RUNNING = 4;
  private static final int MAX_JOBS = 4096;

  private record Job(CopyFetcher.Want want, Callback<Done> done) {}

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

  /** A long fill outlasts its caller's patience, so a repeated request takes over the earlier. */
  void fill(CopyFetcher.Want want, Callback<Done> done) {
    Job earlier = jobs.get(want.segment());
    if (copyFetcher.isMet(want)) {
      done.ok(Done.DONE);
    } else if (earlier != null) {
      jobs.put(want.segment(), new Job(want, done));
      earlier.done().refuse(ErrorCode.UNAVAILABLE, "A later request has taken this one's place.");
    } else if (jobs.size() >= MAX_JOBS) {
      done.refuse(ErrorCode.OVERLOADED, "Too many copies are waiting to be filled.");
    } else {
      jobs.put(want.segment(), new Job(want, done));
      queued.add(want.segment());
      starting.request();
    }
  }

  /** Fills a copy ahead of those that are queued, since a seal may be waiting for it. */
  void hasten(CopyFetcher.Want want) {
    if (!jobs.containsKey(want.segment())) {
      fill(want, Callback.ignore());
    }
    if (queued.contains(want.segment())) {
      queued.addFirst(want.segment());
    }
  }

  private void startQueued() {
    while (jobs.size() - queued.size() < MAX_RUNNING && !queued.isEmpty()) {
      proceed(queued.removeFirst());
    }
  }

  private void proceed(SegmentId segment) {
    CopyFetcher.Want want = requireNonNull(jobs.get(segment)).want();
    if (copyFetcher.isMet(want)) {
      finish(segment, Result.ok(Done.DONE));
    } else {
      copyFetcher.fetchChunk(
          want,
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
