package dev.keel.broker.topic.repair;

import static java.util.stream.Collectors.toSet;

import dev.keel.broker.topic.state.SegmentPage;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How many of a vnode's sealed segments each list of replicas has. There are few such lists however
 * long the history is, so status and repair judge the lists, and {@link #scan} the segments only
 * when one needs work.
 *
 * <p>Only the leader keeps it. Pages are immutable, so it catches up by counting the pages that are
 * new and discounting those that are gone, a few in each turn.
 */
public final class ReplicaCensus {
  /** A turn stops after the page that takes it past this many segments. */
  static final int SEGMENTS_PER_TURN = 8_192;

  /** Leaves most of the loop to other work, during a long count or scan. */
  static final Duration BETWEEN_TURNS = Duration.ofMillis(5);

  private final Loop loop;
  private final TopicStateMachine topics;
  private final Set<SegmentPage> counted = new LinkedHashSet<>();
  private final Map<List<DiskId>, Integer> segments = new LinkedHashMap<>();
  private final List<Callback<Done>> waiting = new ArrayList<>();
  private long countedRevision = -1;
  private @Nullable Timer nextTurn;

  public ReplicaCensus(Loop loop, TopicStateMachine topics) {
    this.loop = loop;
    this.topics = topics;
  }

  /** Completes in a turn in which the counts are exact: at once, unless much has changed. */
  public void whenCurrent(Callback<Done> done) {
    waiting.add(done);
    if (nextTurn == null) {
      catchUp();
    }
  }

  public void resign() {
    if (nextTurn != null) {
      nextTurn.cancel();
      nextTurn = null;
    }
    finish(Result.failed(Failure.notLeader(null)));
  }

  Map<List<DiskId>, Integer> segmentsByReplicas() {
    return Collections.unmodifiableMap(segments);
  }

  Set<List<DiskId>> listsWith(DiskId disk) {
    return segments.keySet().stream().filter(replicas -> replicas.contains(disk)).collect(toSet());
  }

  /** Begins a scan for the segments whose replicas are one of these lists. */
  SealedSegmentScan scan(Set<List<DiskId>> replicas) {
    return new SealedSegmentScan(topics.sealedPages(), replicas);
  }

  private void catchUp() {
    nextTurn = null;
    if (countedRevision != topics.revision() && !countSomePages()) {
      nextTurn = loop.schedule(BETWEEN_TURNS, this::catchUp);
      return;
    }
    countedRevision = topics.revision();
    finish(Result.ok(Done.DONE));
  }

  private void finish(Result<Done> result) {
    List<Callback<Done>> ready = List.copyOf(waiting);
    waiting.clear();
    ready.forEach(done -> done.complete(result));
  }

  /** Returns whether it has counted all. */
  private boolean countSomePages() {
    Set<SegmentPage> present = new LinkedHashSet<>(topics.sealedPages());
    List<SegmentPage> differing =
        Stream.concat(
                counted.stream().filter(page -> !present.contains(page)),
                present.stream().filter(page -> !counted.contains(page)))
            .toList();
    int budget = SEGMENTS_PER_TURN;
    for (SegmentPage page : differing) {
      if (budget <= 0) {
        return false;
      }
      budget -= page.size();
      int change = counted.add(page) ? 1 : -1;
      if (change < 0) {
        counted.remove(page);
      }
      page.segments()
          .forEach(
              segment ->
                  segments.merge(
                      segment.replicas(),
                      change,
                      (before, added) -> before + added == 0 ? null : before + added));
    }
    return true;
  }
}
