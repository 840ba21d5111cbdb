package dev.keel.broker;

import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.Caller;
import java.util.function.Consumer;

/** Carries notices from the control loop to a client. Those to the same client are equal. */
record WayBack(Loop dataLoop, Caller caller) implements Consumer<Notice> {
  @Override
  public void accept(Notice notice) {
    dataLoop.execute(() -> caller.tell(notice));
  }
}
