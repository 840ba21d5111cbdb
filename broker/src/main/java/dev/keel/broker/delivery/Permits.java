package dev.keel.broker.delivery;

import dev.keel.protocol.group.GroupName;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets a stream at a segment's tail go on without asking, once it has had one batch confirmed.
 *
 * <p>A permit covers only records that every follower took while it was not fenced. That is proof
 * enough: a coordinator shows nobody a new token until this broker has dropped the group's permits,
 * or one of the segment's replicas is fenced. A majority's round would need a majority of fences,
 * which a range with two lost replicas can never give.
 */
final class Permits {
  /** What the streams of one group share. */
  private static final class GroupPermits {
    int streams;
    long revocations;
  }

  /** One stream's. It is not valid until it has been granted. */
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
      return grantedAt == groupPermits.revocations;
    }

    void request() {
      requestedAt = groupPermits.revocations;
    }

    /** An answer that a revocation has overtaken grants nothing. */
    void grant() {
      grantedAt = requestedAt;
    }

    void close() {
      if (--groupPermits.streams == 0) {
        byGroup.remove(group);
      }
    }
  }

  private final Map<GroupName, GroupPermits> byGroup = new HashMap<>();

  Permit open(GroupName group) {
    return new Permit(group);
  }

  /** The group's streams must ask again. That is harmless however late it comes, or how often. */
  void drop(GroupName group) {
    GroupPermits groupPermits = byGroup.get(group);
    if (groupPermits != null) {
      groupPermits.revocations++;
    }
  }
}
