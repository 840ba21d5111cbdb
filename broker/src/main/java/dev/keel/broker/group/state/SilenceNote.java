package dev.keel.broker.group.state;

import dev.keel.protocol.group.Seat;

/** A change to the {@link SilenceTable}, in the log or in a snapshot. */
public sealed interface SilenceNote {
  /** One of these does for all of a vnode's silent members. */
  record Tick(long count) implements SilenceNote {}

  sealed interface OfMember extends SilenceNote {
    Seat seat();
  }

  record Silent(Seat seat, long heardTick) implements OfMember {}

  record Heard(Seat seat) implements OfMember {}

  record Periodic(Seat seat) implements OfMember {}
}
