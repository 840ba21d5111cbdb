package dev.keel.broker;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.Caller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A client has one connection, which the data loop owns. Its requests for the control loop cross
 * here. Heartbeats are many and in no hurry, so they gather and cross together: on an idle broker
 * each would otherwise wake both loops by itself.
 */
final class Crossing {
  private static final Duration GATHERING = Duration.ofMillis(50);
  private static final int MAX_GATHERED = 256;

  /** Those to the same client are equal, so whoever keeps one need not keep a new one each time. */
  private record WayBack(Loop dataLoop, Caller caller) implements Consumer<Notice> {
    @Override
    public void accept(Notice notice) {
      dataLoop.execute(() -> caller.tell(notice));
    }
  }

  private final Loop dataLoop;
  private final Loop controlLoop;
  private final Supplier<ControlPlane> control;
  private final List<Runnable> heartbeats = new ArrayList<>();

  Crossing(Loop dataLoop, Loop controlLoop, Supplier<ControlPlane> control) {
    this.dataLoop = dataLoop;
    this.controlLoop = controlLoop;
    this.control = control;
  }

  <R> void pass(Caller caller, Request<R> request, Callback<R> done) {
    Consumer<Notice> reply = new WayBack(dataLoop, caller);
    Callback<R> answer = result -> dataLoop.execute(() -> done.complete(result));
    Runnable admission = () -> control.get().admit(caller, request, reply, answer);
    if (request instanceof Request.Heartbeat) {
      gather(admission);
    } else {
      controlLoop.execute(admission);
    }
  }

  private void gather(Runnable heartbeat) {
    heartbeats.add(heartbeat);
    if (heartbeats.size() == 1) {
      dataLoop.schedule(GATHERING, this::passHeartbeats);
    } else if (heartbeats.size() == MAX_GATHERED) {
      passHeartbeats();
    }
  }

  private void passHeartbeats() {
    List<Runnable> gathered = List.copyOf(heartbeats);
    heartbeats.clear();
    controlLoop.execute(() -> gathered.forEach(Runnable::run));
  }
}
