package dev.keel.runtime.rpc;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.codec.MalformedException;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls on one link that have no answer yet, oldest first. */
final class PendingCalls {
  private record Pending<R>(Request<R> request, Callback<R> done, long tick) {
    void answer(Bytes reply) {
      done.complete(decode(reply));
    }

    private Result<R> decode(Bytes reply) {
      try {
        return Result.ok(request.replyCodec().decode(reply));
      } catch (MalformedException e) {
        return Result.failed(
            Failure.unknown(ErrorCode.UNAVAILABLE, "The broker's answer could not be read."));
      }
    }
  }

  private final SequencedMap<Long, Pending<?>> calls = new LinkedHashMap<>();
  private long lastId;

  /** Every link asks at every tick, and need not reach the map for that. */
  private int count;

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

  /** Fails the calls that were made before {@code tick}. */
  void failOlderThan(long tick, Supplier<Failure> failure) {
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
