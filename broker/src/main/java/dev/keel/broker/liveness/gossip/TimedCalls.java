package dev.keel.broker.liveness.gossip;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;

/**
 * Calls by address that give up when gossip chooses, which may be sooner than a link would. The
 * wait doubles with the pool's timeouts.
 */
public final class TimedCalls {
  private final Loop loop;
  private final ConnectionPool connections;

  public TimedCalls(Loop loop, ConnectionPool connections) {
    this.loop = loop;
    this.connections = connections;
  }

  /** A wait that doubles with the pool's timeouts, at most so many times. */
  Duration stretch(Duration patience, int mostDoublings) {
    return patience.multipliedBy(1L << Math.min(mostDoublings, connections.timeoutDoublings()));
  }

  Bytes padProbe(Address address) {
    return connections.padProbe(address);
  }

  public <R> void call(Address address, Request<R> request, Duration patience, Callback<R> done) {
    call(address, request, patience, done, Callback.ignore());
  }

  /** The same, and {@code late} gets the result if it comes after the wait has ended. */
  <R> void call(
      Address address, Request<R> request, Duration patience, Callback<R> done, Callback<R> late) {
    Callback<R> first = new FirstOnly<>(done, late);
    Timer timer = loop.schedule(patience, () -> first.fail(tooSlow(address)));
    connections.call(
        address,
        request,
        result -> {
          timer.cancel();
          first.complete(result);
        });
  }

  private static Failure tooSlow(Address address) {
    return Failure.unknown(
        ErrorCode.UNAVAILABLE, "No answer came in time from the broker at " + address + ".");
  }

  private static final class FirstOnly<R> implements Callback<R> {
    private final Callback<R> done;
    private final Callback<R> late;
    private boolean completed;

    FirstOnly(Callback<R> done, Callback<R> late) {
      this.done = done;
      this.late = late;
    }

    @Override
    public void complete(Result<R> result) {
      Callback<R> next = completed ? late : done;
      completed = true;
      next.complete(result);
    }
  }
}
