package dev.keel.broker.delivery;

import dev.keel.protocol.group.Claim;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.Notice;
import org.jspecify.annotations.Nullable;

/** Sees one member's stream past the {@link Gate}, or round it while it has a permit. */
final class Escort {
  private final Gate gate;
  private final Permits.Permit permit;
  private final Notice.Subscribe.Pass pass;
  private final TopicId topic;
  private final KeySet keys;

  Escort(Gate gate, Permits permits, Notice.Subscribe.Pass pass, TopicId topic, KeySet keys) {
    this.gate = gate;
    this.permit = permits.open(pass.seat().group());
    this.pass = pass;
    this.topic = topic;
    this.keys = keys;
  }

  /**
   * Whether a batch, whose records are fixed, may go without asking.
   *
   * @param active the segment's range, while it is being written. A permit dies with its writer.
   */
  boolean waves(@Nullable KeyRange active) {
    return active != null && permit.isValid();
  }

  /** Asks whether it may go. */
  void ask(@Nullable KeyRange active, Callback<Done> done) {
    permit.ask();
    gate.confirm(
        new Claim(pass.seat(), pass.token(), topic, keys, active),
        done.after(
            permitted -> {
              if (permitted) {
                permit.grant();
              }
              done.ok(Done.DONE);
            }));
  }

  void close() {
    permit.close();
  }
}
