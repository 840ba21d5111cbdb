package dev.keel.runtime.rpc;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.codec.MalformedException;
import dev.keel.protocol.codec.UnknownTagException;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.RequestTimeouts;
import dev.keel.runtime.liveness.ConnectionTimeouts;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls on one link that have no answer yet, oldest first. */
final class PendingCalls {

  /** On a slow line, sending a call again would only put it further back. */
  private static final Duration SLOW_CALL_LIMIT = Duration.ofMinutes(3);

  private static final long NEVER = Long.MAX_VALUE;

  static final Failure UNKNOWN_ANSWER =
      Failure.unknown(
          ErrorCode.UNSUPPORTED, "The broker's answer is of a later version: upgrade this client.");

  private record Pending<R>(Request<R> request, Callback<R> done, long tick) {
    void answer(Bytes reply) {
      done.complete(decode(reply));
    }

    private Result<R> decode(Bytes reply) {
      try {
        return Result.ok(request.replyCodec().decode(reply));
      } catch (UnknownTagException e) {
        return Result.failed(UNKNOWN_ANSWER);
      } catch (MalformedException e) {
        return Result.failed(
            Failure.unknown(ErrorCode.UNAVAILABLE, "The broker's answer could not be read."));
      }
    }
  }

  private final SequencedMap<Long, Pending<?>> calls = new LinkedHashMap<>();
  private final ConnectionTimeouts timeouts;
  private long lastId;

  // In ticks.
  private long slowUntil;
  private long frameBeganAt = NEVER;

  /** Every link asks at every tick, and need not reach the map for that. */
  private int count;

  PendingCalls(ConnectionTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  <R> Frame add(Request<R> request, Callback<R> done, long tick) {
    count++;
    calls.put(++lastId, new Pending<>(request, done, tick));
    return new Frame.Call(lastId, request);
  }

  boolean isEmpty() {
    return count == 0;
  }

  void answer(Frame.Answer answer) {
    Pending<?> call = remove(answer.id());
    if (call != null) {
      call.answer(answer.reply());
    }
  }

  void fail(Frame.Refusal refusal) {
    Pending<?> call = remove(refusal.id());
    if (call != null) {
      call.done().fail(refusal.failure());
    }
  }

  /** Part of a frame has arrived. If it takes more than a tick or two, the line is slow. */
  void frameContinues(long now) {
    frameBeganAt = Math.min(frameBeganAt, now);
    if (now - frameBeganAt > 1) {
      noteSlowLine(now);
    }
  }

  void frameEnded() {
    frameBeganAt = NEVER;
  }

  void noteSlowLine(long now) {
    slowUntil = now + timeouts.ticksIn(RequestTimeouts.CALL);
  }

  /** Fails the calls that have waited too long for {@code peer}. */
  void expire(long now, Object peer) {
    if (!isEmpty()) {
      failOlderThan(
          now - timeouts.ticksIn(now < slowUntil ? SLOW_CALL_LIMIT : RequestTimeouts.CALL),
          () ->
              Failure.unknown(ErrorCode.UNAVAILABLE, "No answer came in time from " + peer + "."));
    }
  }

  void failAll(Supplier<Failure> failure) {
    failOlderThan(Long.MAX_VALUE, failure);
  }

  private void failOlderThan(long tick, Supplier<Failure> failure) {
    while (!calls.isEmpty() && calls.firstEntry().getValue().tick() < tick) {
      count--;
      calls.pollFirstEntry().getValue().done().fail(failure.get());
    }
  }

  private @Nullable Pending<?> remove(long id) {
    Pending<?> call = calls.remove(id);
    count = calls.size();
    return call;
  }
}
