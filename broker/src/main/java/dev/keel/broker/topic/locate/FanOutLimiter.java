package dev.keel.broker.topic.locate;

import dev.keel.broker.limits.RequestWaits;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Bounds the calls that a topic's requests have in progress. The rest wait their turn, or are
 * refused. Each kind of request for each topic has a bound of its own, so neither a flood nor a
 * slow writer holds up another topic, and a token that only describes cannot hold up a reader.
 */
public final class FanOutLimiter {
  private static final int MAX_RANGES_IN_PROGRESS = 2 * TopicSettings.MAX_RANGES;
  private static final Failure BUSY =
      Failure.refused(ErrorCode.OVERLOADED, "The topic is asked about too often: slow down.");

  /** Comparable, since clients choose the names. */
  private record Kind(TopicName topic, String request) implements Comparable<Kind> {
    @Override
    public int compareTo(Kind other) {
      int byTopic = topic.compareTo(other.topic);
      return byTopic != 0 ? byTopic : request.compareTo(other.request);
    }
  }

  private record Waiting(
      long sinceNanos, int ranges, Callback<Object> done, Consumer<Callback<?>> work) {}

  private static final class Lane {
    final Deque<Waiting> waiting = new ArrayDeque<>();
    int rangesInProgress;
    boolean starting;
  }

  private final TopicContext context;
  private final Map<Kind, Lane> lanes = new HashMap<>();

  public FanOutLimiter(TopicContext context) {
    this.context = context;
  }

  /** Has {@code work} answer the request, now or later; or else refuses it. */
  @SuppressWarnings("unchecked") // The reply is only passed on.
  public void admit(TopicRequest<?> request, Callback<?> done, Consumer<Callback<?>> work) {
    if (FanOut.callsWriters(request)
        && context.topics().find(request.topic()) instanceof Result.Ok<Topic>(var topic)) {
      Kind kind = new Kind(request.topic(), request.getClass().getName());
      Lane lane = lanes.computeIfAbsent(kind, unused -> new Lane());
      lane.waiting.add(
          new Waiting(
              context.loop().nanoTime(),
              FanOut.rangesOf(request, topic),
              (Callback<Object>) done,
              work));
      startWaiting(kind, lane);
    } else {
      work.accept(done);
    }
  }

  private void startWaiting(Kind kind, Lane lane) {
    if (lane.starting) {
      return; // Work that ends at once must not deepen the stack.
    }
    lane.starting = true;
    long expiredNanos = context.loop().nanoTime() - RequestWaits.FAN_OUT_QUEUE.toNanos();
    while (!lane.waiting.isEmpty()) {
      if (lane.waiting.element().sinceNanos() - expiredNanos < 0) {
        lane.waiting.remove().done().fail(BUSY);
      } else if (lane.rangesInProgress < MAX_RANGES_IN_PROGRESS) {
        start(kind, lane, lane.waiting.remove());
      } else {
        break;
      }
    }
    lane.starting = false;
    if (lane.rangesInProgress == 0) {
      lanes.remove(kind);
    }
  }

  private void start(Kind kind, Lane lane, Waiting next) {
    lane.rangesInProgress += next.ranges();
    Callback<Object> ended =
        result -> {
          next.done().complete(result);
          lane.rangesInProgress -= next.ranges();
          startWaiting(kind, lane);
        };
    next.work().accept(ended);
  }
}
