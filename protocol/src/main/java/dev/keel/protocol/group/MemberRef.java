package dev.keel.protocol.group;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** Identifies one member of one group. */
public record MemberRef(GroupName group, MemberId member) implements Comparable<MemberRef> {
  public MemberRef {
    requireNonNull(group);
    requireNonNull(member);
  }

  // Looked up for every heartbeat and commit. A record's own methods would share one profile with
  // all other records, and so make a virtual call for each part.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MemberRef that
        && member.nonce() == that.member.nonce()
        && member.joined().value() == that.member.joined().value()
        && group.value().equals(that.group.value());
  }

  @Override
  public int hashCode() {
    return 31 * group.value().hashCode() + Long.hashCode(member.nonce());
  }

  @Override
  public int compareTo(MemberRef other) {
    int byGroup = group.compareTo(other.group);
    return byGroup != 0 ? byGroup : member.compareTo(other.member);
  }
}
