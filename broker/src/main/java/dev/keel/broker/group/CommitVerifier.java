package dev.keel.broker.group;

import dev.keel.broker.access.EndSigner;
import dev.keel.broker.group.state.CommitEffect;
import dev.keel.broker.group.state.SubscribedTopic;
import dev.keel.broker.limits.RequestWaits;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.protocol.wire.TopicRequest.CheckAcknowledged;
import dev.keel.runtime.rpc.VnodeRouter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Refuses a commit beyond the acknowledged records, which would make its group skip those that are
 * written later. Most commits bring the writers' signed ends, and so wait for nobody. The topic's
 * vnode is asked about the other positions, which mostly lie in sealed segments and need no writer.
 */
final class CommitVerifier {

  private static final Failure UNVERIFIED =
      Failure.refused(
          ErrorCode.UNAVAILABLE, "The topic cannot confirm the cursor now: commit it again.");

  private static final class Pending {
    final List<Runnable> followers = new ArrayList<>();
    int commits;
  }

  private final VnodeRouter router;
  private final EndSigner signer;
  private final Map<MemberRef, Pending> pending = new HashMap<>();

  CommitVerifier(VnodeRouter router, EndSigner signer) {
    this.router = router;
    this.signer = signer;
  }

  /** Answers at once if the signed ends cover all that the commit advances. */
  void verify(Commit commit, CommitEffect effect, Callback<Done> done) {
    Map<TopicId, List<SignedEnd>> signedEnds =
        commit.signedEnds().stream().collect(Collectors.groupingBy(SignedEnd::topic));
    List<CheckAcknowledged> checks = new ArrayList<>();
    for (CommitEffect.Advance advance : effect.advances()) {
      SubscribedTopic topic = advance.subscribedTopic();
      TopicId id = topic.layout().id();
      StepFunction advanced = advance.to().above(topic.committed());
      // A signed end outlives a restore, so it proves nothing beyond a jump of the positions.
      StepFunction near = topic.committed().map(position -> position + Segment.MAX_RECORDS);
      List<SignedEnd> ends = signedEnds.getOrDefault(id, List.of());
      StepFunction proven = signer.provenBy(ends, advanced);
      StepFunction unproven = advanced.above(proven.combine(near, Math::min));
      if (!unproven.isEmpty()) {
        checks.add(new CheckAcknowledged(topic.topic(), id, unproven, ends));
      }
    }
    if (checks.isEmpty()) {
      done.ok(Done.DONE);
    } else {
      ask(new MemberRef(commit.group(), commit.member()), checks, done);
    }
  }

  /** Keeps a member's leave behind the commits that it sent before. */
  void afterCommitsOf(MemberRef member, Runnable next) {
    Pending ahead = pending.get(member);
    if (ahead == null) {
      next.run();
    } else {
      ahead.followers.add(next);
    }
  }

  private void ask(MemberRef member, List<CheckAcknowledged> checks, Callback<Done> done) {
    Pending ofMember = pending.computeIfAbsent(member, unused -> new Pending());
    ofMember.commits++;
    Gather.<CheckAcknowledged, Done>all(
        checks,
        (check, checked) ->
            router.call(
                check,
                RequestWaits.TOPIC_LAYOUT,
                Callback.of(checked::ok, failure -> checked.complete(verdictOf(failure)))),
        result -> {
          done.complete(result.map(all -> Done.DONE));
          if (--ofMember.commits == 0) {
            pending.remove(member);
            ofMember.followers.forEach(Runnable::run);
          }
        });
  }

  /** A deleted topic has no record left to skip, even if another has taken its name. */
  private static Result<Done> verdictOf(Failure failure) {
    return switch (failure.code()) {
      case NO_SUCH_TOPIC -> Result.ok(Done.DONE);
      case INVALID_CURSOR -> Result.failed(DecodedCursor.refusalOfAMember(failure));
      default -> Result.failed(UNVERIFIED);
    };
  }
}
