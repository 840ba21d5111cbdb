package dev.keel.protocol.group;

import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import java.util.function.Predicate;

/**
 * A group as operators see it.
 *
 * @param coordinatorName comes from the coordinator itself, as the client's roster may be older
 */
public record GroupDescription(
    GroupName name,
    DiskId coordinator,
    FencingToken token,
    List<Member> members,
    List<GroupDescription.Committed> topics,
    BrokerId coordinatorName) {
  /** How far the group has committed in one topic. */
  public record Committed(TopicName topic, TopicId id, StepFunction positions) {}

  /** Leaves out the topics that are not {@code shown}. */
  public GroupDescription showing(Predicate<TopicName> shown) {
    return new GroupDescription(
        name,
        coordinator,
        token,
        members.stream()
            .map(
                member ->
                    new Member(
                        member.id(),
                        member.ownedKeys().stream()
                            .filter(owned -> shown.test(owned.topic()))
                            .toList()))
            .toList(),
        topics.stream().filter(committed -> shown.test(committed.topic())).toList(),
        coordinatorName);
  }
}
