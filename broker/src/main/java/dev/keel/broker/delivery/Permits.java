package dev.keel.broker.delivery;

import dev.keel.broker.segment.DataLoopStalls;
import dev.keel.protocol.Mark;
import dev.keel.protocol.group.GroupName;
import dev.keel.runtime.Loop;
import java.util.HashMap;
import java.util.Map;

/**
 * The permits of this broker's streams. A permit lets a stream at a segment's tail skip the {@link
 * Gate} once one batch has been confirmed.
 *
 * <p>A permit covers only records that every follower flushed while it was not fenced. That is safe
 * because a coordinator reveals no new token until this broker has dropped the group's permits, or
 * one of the segment's replicas is fenced. Covering what a majority flushed would need a majority
 * of fences, which a range with two lost replicas can never give.
 */
final class Permits {
  /** What the streams of one group share. */
  private static final class GroupPermits {
    int streams;
    long revocations;
  }

  /** One stream's permit. It is not valid until it has been granted. */
  final class Permit {
    private final GroupName group;
    private final GroupPermits groupPermits;
    private long requestedAt;
    private long grantedAt = -1;

    private Permit(GroupName group) {
      this.group = group;
      this.groupPermits = byGroup.computeIfAbsent(group, unused -> new GroupPermits());
      groupPermits.streams++;
    }

    boolean isValid() {
      return grantedAt == groupPermits.revocations && !stalls.hasStalled();
    }

    void request() {
      requestedAt = groupPermits.revocations;
    }

    /** Grants nothing if the group's permits were revoked after the request. */
    void grant() {
      Mark.REVOCATION_OVERTAKES_A_GRANT.reachIf(requestedAt != groupPermits.revocations);
      grantedAt = requestedAt;
    }

    void close() {
      if (--groupPermits.streams == 0) {
        byGroup.remove(group);
      }
    }
  }

  private final Map<GroupName, GroupPermits> byGroup = new HashMap<>();
  private final DataLoopStalls stalls;

  Permits(Loop loop) {
    this.stalls = new DataLoopStalls(loop, this::dropAll);
  }

  Permit open(GroupName group) {
    return new Permit(group);
  }

  /**
   * Revokes the group's permits, so its streams must pass the gate again. A late or repeated call
   * is harmless.
   */
  void drop(GroupName group) {
    GroupPermits groupPermits = byGroup.get(group);
    if (groupPermits != null) {
      groupPermits.revocations++;
    }
  }

  /**
   * For a broker that has been frozen or cut off. If a range's other replicas were too, it may have
   * been revived with no fence, by an operator who took them all for lost.
   */
  void dropAll() {
    byGroup.keySet().forEach(this::drop);
  }
}
