package dev.keel.client.internal.group;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.TopicRequest.CheckAcknowledged;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A cache of positions known to be acknowledged. {@link FetchOperation} checks cursors against it,
 * since a fetch from beyond the log's end would skip records. A position needs no request if the
 * group has committed it, or if this client has delivered or checked it before. So only a member
 * that moves between gateways costs the topic's vnode a request.
 *
 * <p>A position also vouches for those just below it. One far below may be of a history that a
 * restore has taken back.
 */
final class AcknowledgedPositions {
  /** About 4 MiB. Beyond that the cache is cleared, which costs only more requests. */
  private static final int MAX_STEPS = 1 << 18;

  private final ClientSession session;
  private final Map<TopicId, StepFunction> known = new HashMap<>();
  private int steps;
  private int restores;

  AcknowledgedPositions(ClientSession session) {
    this.session = session;
  }

  void add(TopicId topic, StepFunction positions) {
    forgetIfRestored();
    StepFunction before = known.get(topic);
    StepFunction after = before == null ? positions : before.max(positions);
    steps += after.size() - (before == null ? 0 : before.size());
    known.put(topic, after);
    if (steps > MAX_STEPS) {
      known.clear();
      steps = 0;
    }
  }

  /** Checks the keys that the member holds, since the cursor can move no others. */
  void check(Assignment assignment, DecodedCursor cursor, Callback<Done> done) {
    Gather.<Assignment.TopicAssignment, Done>all(
        assignment.topics(),
        (share, checked) -> check(share, cursor, checked),
        done.delegateFailure(shares -> done.ok(Done.DONE)));
  }

  private void check(Assignment.TopicAssignment share, DecodedCursor cursor, Callback<Done> done) {
    StepFunction positions = cursor.positions().getOrDefault(share.topic(), StepFunction.NONE);
    StepFunction unverified =
        notVouchedFor(
            notVouchedFor(share.ownedKeys().keys().select(positions), share.committed()),
            of(share.topic()));
    if (unverified.isEmpty()) {
      done.ok(Done.DONE);
      return;
    }
    List<SignedEnd> signedEnds =
        cursor.signedEnds().stream().filter(end -> end.topic().equals(share.topic())).toList();
    session.call(
        new CheckAcknowledged(share.ownedKeys().topic(), share.topic(), unverified, signedEnds),
        Callback.of(
            checked -> {
              add(share.topic(), unverified);
              done.ok(checked);
            },
            // A deleted topic has no record left to skip, even if another has taken its name.
            failure ->
                done.complete(
                    failure.code() == ErrorCode.NO_SUCH_TOPIC
                        ? Result.ok(Done.DONE)
                        : Result.failed(DecodedCursor.refusalOfAMember(failure)))));
  }

  private static StepFunction notVouchedFor(StepFunction positions, StepFunction certain) {
    return positions.combine(
        certain,
        (position, end) ->
            position <= end && end - position <= Segment.MAX_RECORDS
                ? StepFunction.ABSENT
                : position);
  }

  private void forgetIfRestored() {
    if (restores != session.restores()) {
      restores = session.restores();
      known.clear();
      steps = 0;
    }
  }

  private StepFunction of(TopicId topic) {
    forgetIfRestored();
    return known.getOrDefault(topic, StepFunction.NONE);
  }
}
