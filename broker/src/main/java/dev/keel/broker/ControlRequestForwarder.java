package dev.keel.broker;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ServerConnection;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Forwards clients' control requests from the data loop, which owns each client's one connection,
 * to the control loop.
 */
final class ControlRequestForwarder {

  /**
   * A record, so that senders to the same client are equal and a session can keep its first one.
   */
  private record NoticeSender(Loop dataLoop, ServerConnection caller) implements Consumer<Notice> {
    @Override
    public void accept(Notice notice) {
      dataLoop.execute(() -> caller.tell(notice));
    }
  }

  private final Loop dataLoop;
  private final Loop controlLoop;
  private final Supplier<ControlPlane> control;
  private final ControlStallGuard stallGuard;

  ControlRequestForwarder(Loop dataLoop, Loop controlLoop, Supplier<ControlPlane> control) {
    this.dataLoop = dataLoop;
    this.controlLoop = controlLoop;
    this.control = control;
    this.stallGuard = new ControlStallGuard(dataLoop, controlLoop::busyFor);
  }

  <R> void forward(ServerConnection caller, Request<R> request, Callback<R> done) {
    Consumer<Notice> reply = new NoticeSender(dataLoop, caller);
    stallGuard.pass(
        done,
        guarded -> {
          Callback<R> answer = result -> dataLoop.execute(() -> guarded.complete(result));
          controlLoop.execute(() -> control.get().admit(caller, request, reply, answer));
        });
  }
}
