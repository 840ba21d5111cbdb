package dev.keel.broker.segment;

import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.WriteLoads;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentLoad;
import dev.keel.protocol.wire.TopicRequest.MoveWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Measures this broker's write load for gossip, and gives segments away by a {@link SheddingPlan}
 * when an imbalance lasts. Only a writer can: a vnode sees a few of its segments, and not the quiet
 * ones' loads. Nothing is copied, since a segment moves by being rolled.
 */
final class LoadShedder {
  private static final Duration WINDOW = Duration.ofSeconds(5);

  /** Long enough for a burst to pass, and for gossip to show the effect of the last moves. */
  private static final int WINDOWS_BEFORE_SHEDDING = 3;

  /** A steady load causes no gossip. */
  private static final double CHANGE_WORTH_GOSSIP = 0.15;

  private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(2);

  private final DataContext context;
  private final Map<SegmentId, ? extends MeteredSegment> writing;
  private final Deque<SheddingPlan.Move> moves = new ArrayDeque<>();
  private Map<SegmentId, Double> work = new LinkedHashMap<>();
  private @Nullable ClusterView view;
  private long windowStartNanos;
  private int announcedLoad;
  private int windowsDue;
  private boolean moving;

  LoadShedder(DataContext context, Map<SegmentId, ? extends MeteredSegment> writing) {
    this.context = context;
    this.writing = writing;
    this.windowStartNanos = context.loop().nanoTime();
    context.loop().every(WINDOW, this::endWindow);
  }

  void update(ClusterView next) {
    view = next;
  }

  void note(SegmentLoad load, Duration period) {
    work.merge(load.segment(), load.writeLoad() * period.toMillis() / 1e3, Double::sum);
  }

  int announcedLoad() {
    return announcedLoad;
  }

  private void endWindow() {
    long now = context.loop().nanoTime();
    double seconds = Math.max(now - windowStartNanos, WINDOW.toNanos()) / 1e9;
    Map<SegmentId, Double> segmentLoads = work;
    segmentLoads.replaceAll((segment, done) -> done / seconds);
    work = new LinkedHashMap<>();
    windowStartNanos = now;
    double load = segmentLoads.values().stream().mapToDouble(each -> each).sum();
    if (Math.abs(load - announcedLoad)
        > Math.max(WriteLoads.NEGLIGIBLE, CHANGE_WORTH_GOSSIP * announcedLoad)) {
      announcedLoad = (int) load;
    }
    moves.clear();
    if (view != null && !view.inMinority()) {
      shedIfDue(new SheddingPlan(load, WriteLoads.in(view)), segmentLoads);
    }
  }

  private void shedIfDue(SheddingPlan plan, Map<SegmentId, Double> segmentLoads) {
    windowsDue = plan.isDue() ? windowsDue + 1 : 0;
    if (windowsDue == WINDOWS_BEFORE_SHEDDING) {
      windowsDue = 0;
      segmentLoads.keySet().retainAll(writing.keySet());
      moves.addAll(plan.moves(segmentLoads, context.loop().random()));
      moveNext();
    }
  }

  /** One at a time, since each roll makes its clients look the segment up again. */
  private void moveNext() {
    while (!moving && !moves.isEmpty()) {
      SheddingPlan.Move move = moves.remove();
      MeteredSegment writer = writing.get(move.segment());
      if (writer != null && !move.to().equals(context.self())) {
        moving = true;
        context
            .router()
            .call(
                new MoveWriter(writer.topic(), move.segment(), move.to()),
                MOVE_TIMEOUT,
                result -> {
                  moving = false;
                  context.loop().execute(this::moveNext);
                });
      }
    }
  }
}
