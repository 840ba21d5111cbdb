package dev.keel.client.internal.group;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest.GetGeneration;
import dev.keel.protocol.wire.GroupRequest.Join;
import java.time.Duration;
import java.util.List;

/**
 * Joins a group under its current generation, so that a late copy of the request has no effect. It
 * begins again if another member comes and goes meanwhile, all within one request's timeout.
 */
final class JoinOperation {
  private final ClientSession session;
  private final Join join;
  private final Callback<Assignment> done;
  private final long deadlineNanos;
  private Outcome outcome = Outcome.REFUSED;

  private JoinOperation(ClientSession session, Join join, Callback<Assignment> done) {
    this.session = session;
    this.join = join;
    this.done = done;
    this.deadlineNanos = session.loop().nanoTime() + ClientSession.REQUEST_TIMEOUT.toNanos();
  }

  static void run(ClientSession session, Join join, Callback<Assignment> done) {
    new JoinOperation(session, join, done).attempt();
  }

  static Join request(
      ClientSession session, String group, List<String> topics, StartPosition start) {
    return new Join(
        new GroupName(group),
        session.loop().random().nextLong(),
        topics.stream().map(TopicName::new).toList(),
        start);
  }

  private void attempt() {
    session.call(
        new GetGeneration(join.group()),
        timeLeft(),
        Callback.of(
            answer ->
                session.call(
                    join.having(answer.generation()),
                    timeLeft(),
                    Callback.of(done::ok, this::joinFailed)),
            this::fail));
  }

  private void joinFailed(Failure failure) {
    outcome = failure.isRefusal() ? outcome : Outcome.UNKNOWN;
    if (failure.code() != ErrorCode.STALE_GENERATION) {
      fail(failure);
    } else if (timeLeft().isPositive()) {
      attempt();
    } else {
      fail(Failure.refused(ErrorCode.UNAVAILABLE, "The group kept changing: join again."));
    }
  }

  private void fail(Failure failure) {
    done.fail(failure.withOutcome(outcome));
  }

  private Duration timeLeft() {
    return Duration.ofNanos(deadlineNanos - session.loop().nanoTime());
  }
}
