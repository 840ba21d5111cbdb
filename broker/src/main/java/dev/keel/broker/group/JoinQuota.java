package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.GroupRequest.Join;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps joins from growing a vnode's state while one of its replicas has no space for metadata. New
 * groups and topics are refused. Members may still replace one another, or a full disk would stop
 * their group from reading.
 *
 * <p>A group's size is counted in subscriptions: one for each topic of each member. It may return
 * to the size at which this coordinator first found the disk full.
 */
final class JoinQuota {
  /** Even a group that was empty then has room for a member, and for that member's next process. */
  private static final int MIN_MEMBERS = 2;

  private static final Failure NO_SPACE =
      Failure.refused(
          ErrorCode.DISK_FULL,
          "A broker has no space for more groups or members: delete a topic, or add space.");

  private final GroupStateMachine groups;
  private final BooleanSupplier isFull;

  /** The subscriptions of joins that were let in, and have not been answered. */
  private final Map<GroupName, Integer> joining = new HashMap<>();

  private @Nullable Map<GroupName, Integer> sizesWhenFilled;

  JoinQuota(GroupStateMachine groups, BooleanSupplier isFull) {
    this.groups = groups;
    this.isFull = isFull;
  }

  /** Called periodically too, so that the sizes are taken before members leave to be restarted. */
  void checkDisk() {
    if (!isFull.getAsBoolean()) {
      sizesWhenFilled = null;
    } else if (sizesWhenFilled == null) {
      sizesWhenFilled =
          groups.all().stream().collect(Collectors.toMap(Group::name, Group::subscriptionCount));
    }
  }

  /** Refuses the join, or has {@code join} carry it out. */
  void admit(Join request, Callback<Assignment> done, Consumer<Callback<Assignment>> join) {
    checkDisk();
    if (sizesWhenFilled != null && !fits(request, sizesWhenFilled)) {
      done.fail(NO_SPACE);
      return;
    }
    int size = request.topics().size();
    joining.merge(request.group(), size, Integer::sum);
    join.accept(
        result -> {
          joining.computeIfPresent(request.group(), (name, all) -> all == size ? null : all - size);
          done.complete(result);
        });
  }

  private boolean fits(Join request, Map<GroupName, Integer> sizes) {
    if (!(groups.find(request.group()) instanceof Result.Ok<Group>(var group))
        || request.topics().stream().anyMatch(topic -> group.subscribedTopic(topic).isEmpty())) {
      return false;
    }
    int limit =
        Math.max(
            sizes.getOrDefault(group.name(), 0), MIN_MEMBERS * group.subscribedTopics().size());
    int size = group.subscriptionCount() + joining.getOrDefault(group.name(), 0);
    return size + request.topics().size() <= limit
        || group.memberWithNonce(request.nonce()).isPresent();
  }
}
