package dev.keel.broker.delivery;

import dev.keel.broker.limits.GateTimings;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.group.FetchClaim;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.Notice;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes the batches of one member's stream, by its permit or else through the {@link Gate}.
 */
final class StreamPermit {

  private final Gate gate;
  private final Permits.Permit permit;
  private final Notice.Subscribe.MemberToken memberToken;
  private final TopicId topic;
  private final KeySet keys;
  private boolean closed;

  StreamPermit(
      Gate gate,
      Permits permits,
      Notice.Subscribe.MemberToken memberToken,
      TopicId topic,
      KeySet keys) {
    this.gate = gate;
    this.permit = permits.open(memberToken.memberRef().group());
    this.memberToken = memberToken;
    this.topic = topic;
    this.keys = keys;
  }

  boolean hasPermit() {
    return permit.isValid();
  }

  /**
   * Asks the coordinator whether a batch, whose records are fixed, may be delivered.
   *
   * @param active the segment's range, while it is being written
   */
  void confirm(@Nullable KeyRange active, Callback<Done> done) {
    confirm(
        new FetchClaim(memberToken.memberRef(), memberToken.token(), topic, keys, active),
        GateTimings.MAX_ATTEMPTS,
        done);
  }

  void close() {
    closed = true;
    permit.close();
  }

  /**
   * A revocation ends soon, and so does an old ring, so both are retried here without failing the
   * stream.
   */
  private void confirm(FetchClaim claim, int attemptsLeft, Callback<Done> done) {
    permit.request();
    gate.confirm(
        claim,
        Callback.of(
            permitted -> {
              if (permitted) {
                permit.grant();
              }
              done.ok(Done.DONE);
            },
            refusal -> {
              if (endsSoon(refusal) && attemptsLeft > 1 && !closed) {
                gate.retryLater(() -> confirm(claim, attemptsLeft - 1, done));
              } else {
                done.fail(refusal);
              }
            }));
  }

  private static boolean endsSoon(Failure refusal) {
    return (refusal.code() == ErrorCode.UNAVAILABLE || refusal.code() == ErrorCode.NOT_LEADER)
        && refusal.redirect() != null;
  }
}
