package dev.keel.simulator;

import dev.keel.common.Bytes;
import java.time.Duration;

/** A frame that is about to leave its machine, which a test can delay or duplicate. */
public final class Transmission {
  private final SimulatedConnection sender;
  private final Bytes frame;
  private Runnable onArrival = () -> {};

  Transmission(SimulatedConnection sender, Bytes frame) {
    this.sender = sender;
    this.frame = frame;
  }

  public Bytes frame() {
    return frame;
  }

  /** The name of the sender's machine. */
  public String from() {
    return sender.machineName();
  }

  public String to() {
    return sender.peer().machineName();
  }

  /** The same for every frame of one connection, whichever way it goes. */
  public long connection() {
    return sender.number();
  }

  /**
   * Does {@code action} once the frame has reached the far machine. Plan faults with {@link
   * World#after}.
   */
  public void onArrival(Runnable action) {
    Runnable earlier = onArrival;
    onArrival =
        () -> {
          earlier.run();
          action.run();
        };
  }

  void arrive() {
    onArrival.run();
  }

  /** Holds this frame up, and all that follow it on its connection. Others pass. */
  public void hold(Duration duration) {
    sender.hold(duration.toNanos());
  }

  /**
   * Has the frame arrive once more, as one does that was thought lost and sent again: on another
   * connection, which begins as its own did, and whose answers nobody reads. Call it outside every
   * loop. Only a live process that dialled can repeat itself.
   */
  public void repeat() {
    sender.repeat(frame);
  }
}
