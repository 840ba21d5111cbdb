package dev.keel.broker.group.state;

import dev.keel.protocol.Tag;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to a group's members or topics. Many share one {@link GroupCommand.Rebalance}. */
public sealed interface GroupChange {
  /**
   * For a member that joins.
   *
   * @param subscriptions may leave out those that an earlier join of the rebalance carries
   * @param seen the generation that the join quoted
   * @param owner that of the joiner's access token
   */
  @Tag(1)
  record Admit(
      long nonce,
      List<TopicName> topics,
      List<Subscription> subscriptions,
      Generation seen,
      @Nullable String owner)
      implements GroupChange {
    public static Admit of(long nonce, List<Subscription> all, Generation seen) {
      return new Admit(
          nonce, all.stream().map(each -> each.layout().topic()).toList(), all, seen, null);
    }

    public Admit by(@Nullable String joiner) {
      return new Admit(nonce, topics, subscriptions, seen, joiner);
    }

    public Admit carrying(List<Subscription> some) {
      return new Admit(nonce, topics, some, seen, owner);
    }

    /** {@code start} is left out if the leader found the group to be reading the topic already. */
    public record Subscription(TopicLayout layout, @Nullable StepFunction start) {}
  }

  /** For a member that has left or timed out. */
  @Tag(2)
  record Remove(MemberId member) implements GroupChange {}

  @Tag(3)
  record Relayout(TopicLayout layout) implements GroupChange {}

  /** No member read the topic in that generation, and its permits have been revoked since. */
  @Tag(4)
  record MarkDormant(TopicName topic, Generation generation) implements GroupChange {}
}
