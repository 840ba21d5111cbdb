package dev.keel.broker.group.state;

import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Coverage;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What one commit does to a group, worked out in full before anything is changed. */
public record CommitEffect(MemberId member, List<Advance> advances, boolean releases) {
  public record Advance(SubscribedTopic subscribedTopic, StepFunction to) {}

  /** For a commit whose token is the current one. */
  static Result<CommitEffect> plan(Group group, GroupCommand.CommitCursor commit) {
    return group
        .member(commit.member())
        .then(
            member ->
                commit
                    .cursor()
                    .issuerIn(group.name(), group.generation())
                    .then(issuer -> plan(group, member, issuer, commit)));
  }

  public boolean changesAnything() {
    return releases || !advances.isEmpty();
  }

  /**
   * A commit is a pointwise maximum, so it cannot move anything back. Its caller bills all that was
   * handed out under the cursor, so it is ok only if the member still holds each of the cursor's
   * keys, or had committed that far when it released the key.
   */
  private static Result<CommitEffect> plan(
      Group group, Member member, DecodedCursor.Issuer issuer, GroupCommand.CommitCursor commit) {
    Generation issued = issuer.generation();
    Map<TopicId, StepFunction> positions = commit.cursor().positions();
    if (!issuer.member().equals(member.id())) {
      return Result.failed(group.coverageOf(positions, issued).notOwner());
    }
    List<Advance> advances = new ArrayList<>(positions.size());
    for (Map.Entry<TopicId, StepFunction> topic : positions.entrySet()) {
      SubscribedTopic subscribedTopic = group.subscribedTopic(topic.getKey());
      OwnedKeys owned =
          subscribedTopic == null ? null : member.ownedKeysIn(subscribedTopic.topic());
      // All the keys of a topic that has been made again are lost.
      StepFunction lost =
          owned == null ? topic.getValue() : owned.lostPositions(topic.getValue(), issued);
      Coverage coverage =
          lost.isEmpty()
              ? Coverage.COMMITTED
              : group.handovers().coverageOf(topic.getKey(), lost, issued, subscribedTopic);
      if (coverage != Coverage.COMMITTED) {
        // The keys that it still holds may show that no copy of this commit took effect.
        return Result.failed(group.coverageOf(positions, issued).notOwner());
      }
      if (subscribedTopic == null || owned == null) {
        continue;
      }
      StepFunction before = subscribedTopic.committed();
      StepFunction after = before.max(owned.heldSince(issued).select(topic.getValue()));
      if (DecodedCursor.bounded(after) instanceof Result.Failed<StepFunction>(var refusal)) {
        return Result.failed(refusal);
      }
      if (!after.equals(before)) {
        advances.add(new Advance(subscribedTopic, after));
      }
    }
    return Result.ok(
        new CommitEffect(member.id(), advances, commit.release() && member.isRevoking()));
  }
}
