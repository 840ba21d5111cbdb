package dev.keel.broker.liveness.gossip;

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

  public <R> void call(Address address, Request<R> request, Duration patience, Callback<R> done) {
    Callback<R> first = new FirstOnly<>(done);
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
    private boolean completed;

    FirstOnly(Callback<R> done) {
      this.done = done;
    }

    @Override
    public void complete(Result<R> result) {
      if (!completed) {
        completed = true;
        done.complete(result);
      }
    }
  }
}
