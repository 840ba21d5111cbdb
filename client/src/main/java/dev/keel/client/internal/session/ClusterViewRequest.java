package dev.keel.client.internal.session;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks brokers for their picture of the cluster until one gives it. The next is asked when the last
 * has failed or is slow, so that a few silent seeds cost little more than one.
 */
final class ClusterViewRequest {
  private static final Duration HEAD_START = Duration.ofMillis(150);

  private final Loop loop;
  private final Deque<Address> unasked;
  private final BiConsumer<Address, Callback<ClusterView>> ask;
  private final Callback<ClusterView> done;
  private Failure reason;
  private @Nullable Timer headStart;
  private int unanswered;
  private boolean finished;

  /** If none answers, a reason that a broker gave is preferred to {@code silence}. */
  ClusterViewRequest(
      Loop loop,
      List<Address> brokers,
      BiConsumer<Address, Callback<ClusterView>> ask,
      Failure silence,
      Callback<ClusterView> done) {
    this.loop = loop;
    this.unasked = new ArrayDeque<>(brokers);
    this.ask = ask;
    this.reason = silence;
    this.done = done;
  }

  void askNext() {
    stopWaiting();
    if (!unasked.isEmpty()) {
      unanswered++;
      headStart = loop.schedule(HEAD_START, this::askNext);
      ask.accept(unasked.removeFirst(), this::answered);
    } else if (unanswered == 0) {
      done.fail(reason);
    }
  }

  private void answered(Result<ClusterView> result) {
    unanswered--;
    if (finished) {
      return;
    }
    if (result instanceof Result.Failed<ClusterView>(var failure)) {
      reason = failure.isTransient() ? reason : failure;
      askNext();
    } else {
      finished = true;
      stopWaiting();
      done.complete(result);
    }
  }

  private void stopWaiting() {
    if (headStart != null) {
      headStart.cancel();
    }
  }
}
