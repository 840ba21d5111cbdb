package dev.keel.broker.group.state;

import dev.keel.protocol.codec.Tag;
import dev.keel.protocol.group.Seat;

/** A change to the {@link SilenceTable}, in the log or in a snapshot. */
public sealed interface SilenceNote {
  /** One of these does for all of a vnode's silent members. */
  @Tag(1)
  record Tick(long count) implements SilenceNote {}

  sealed interface OfMember extends SilenceNote {
    Seat seat();
  }

  @Tag(2)
  record Silent(Seat seat, long heardTick) implements OfMember {}

  @Tag(3)
  record Heard(Seat seat) implements OfMember {}

  @Tag(4)
  record Periodic(Seat seat) implements OfMember {}
}
