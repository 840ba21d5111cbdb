package dev.keel.broker.segment;

import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.VnodeRequest.ReportDamage;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Reports this broker's damaged copies to the vnodes, repeatedly until they are repaired. The store
 * does not know which vnode owns a segment, so every vnode gets the report.
 */
public final class DamageReporter {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_REPORTED = 4096;

  private final DataContext context;
  private final SequencedSet<SegmentId> damaged = new LinkedHashSet<>();
  private boolean hasRing;
  private boolean reporting;

  public DamageReporter(DataContext context, SegmentWriters writers) {
    this.context = context;
    context
        .store()
        .onDamage(
            segment -> {
              // The copy has been reset, so its writer must not append another batch to it.
              writers.abandon(segment);
              damaged.add(segment);
              begin();
            });
  }

  /** Nothing can be reported until the router has been told of a cluster. */
  public void onRingKnown() {
    hasRing = true;
    begin();
  }

  private void begin() {
    if (hasRing && !reporting && !damaged.isEmpty()) {
      reporting = true;
      context.loop().execute(this::report);
    }
  }

  private void report() {
    damaged.removeIf(segment -> context.store().damagedEnd(segment).isEmpty());
    if (damaged.isEmpty()) {
      reporting = false;
      return;
    }
    List<SegmentId> some = damaged.stream().limit(MAX_REPORTED).toList();
    some.forEach(damaged::addLast);
    Map<SegmentId, Long> ends = new LinkedHashMap<>();
    some.forEach(segment -> ends.put(segment, context.store().end(segment)));
    Ring ring = context.router().ring();
    Gather.<Vnode, ReportDamage.Accepted>all(
        ring.vnodes(),
        (vnode, answered) ->
            context
                .router()
                .call(
                    new ReportDamage(vnode.id(), context.self(), ends, ring.lastHashOf(vnode)),
                    REQUEST_TIMEOUT,
                    answered),
        result -> {
          if (result instanceof Result.Ok<List<ReportDamage.Accepted>>(var answers)) {
            releaseUnneeded(ends, answers);
          }
          context.loop().schedule(PERIOD, this::report);
        });
  }

  /**
   * A repair ends at the sealed end, and a lost disk may return with copies that no vnode
   * references. What remains of the damaged version is released once no vnode needs it, unless the
   * copy has changed since the report.
   */
  private void releaseUnneeded(Map<SegmentId, Long> reported, List<ReportDamage.Accepted> answers) {
    Set<SegmentId> wanted = new HashSet<>();
    answers.forEach(answer -> wanted.addAll(answer.segments()));
    reported.forEach(
        (segment, end) -> {
          if (!wanted.contains(segment) && context.store().end(segment) == end) {
            context.store().markComplete(segment);
          }
        });
  }
}
