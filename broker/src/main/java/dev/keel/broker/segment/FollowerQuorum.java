package dev.keel.broker.segment;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.Placement;
import dev.keel.runtime.rpc.ConnectionPool;
import java.util.ArrayList;
import java.util.List;

/**
 * The followers of one segment's writer, and the position up to which its records may be
 * acknowledged.
 */
final class FollowerQuorum {
  private final SegmentWriter writer;
  private final SegmentWriters owner;
  private final ConnectionPool peers;
  private final int size;
  private final int majority;
  private final List<FollowerProgress> followers = new ArrayList<>(2);
  private long flushedLocally;

  FollowerQuorum(
      SegmentWriter writer, SegmentWriters owner, ConnectionPool peers, Placement placement) {
    this.writer = writer;
    this.owner = owner;
    this.peers = peers;
    this.size = placement.followers().size();
    this.majority = placement.majority();
    this.flushedLocally = writer.end();
    addFollowers(placement);
  }

  /** Adds the followers that are new in a placement, which the vnode must have committed. */
  void addFollowers(Placement placement) {
    for (DiskId disk : placement.followers()) {
      if (!includes(disk)) {
        FollowerProgress follower = new FollowerProgress(writer, owner.replicatorTo(disk));
        followers.add(follower);

        peers.watch(disk);
        if (follower.sent < writer.end()) {
          follower.replicator.markLagging(follower);
        }
        follower.replicator.noteTenure(follower.tenure());
      }
    }
    noteTenures();
  }

  /**
   * Has each follower that has begun a new tenure caught up and admitted, even if the segment is
   * idle.
   */
  void noteTenures() {
    followers.forEach(follower -> follower.noteTenure(follower.replicator.tenure()));
  }

  List<DiskId> disks() {
    return followers.stream().map(follower -> follower.replicator.disk()).toList();
  }

  boolean includes(DiskId disk) {
    return followers.stream().anyMatch(follower -> follower.isOn(disk));
  }

  /** Whether a follower has been dropped, and the vnode has yet to name its replacement. */
  boolean awaitsReplacement() {
    return followers.size() < size;
  }

  /**
   * Whether the other followers make a majority with the writer, have flushed up to {@code
   * position}, and can accept more.
   */
  boolean canDrop(DiskId disk, long position) {
    return followers.size() >= majority
        && followers.stream()
            .filter(other -> !other.isOn(disk))
            .allMatch(other -> other.flushed >= position && other.counts());
  }

  void drop(DiskId disk) {
    followers.stream().filter(follower -> follower.isOn(disk)).forEach(this::release);
    followers.removeIf(follower -> follower.isOn(disk));
  }

  void close() {
    followers.forEach(this::release);
  }

  void offer(Batch batch) {
    for (FollowerProgress follower : followers) {
      follower.replicator.offer(follower, batch);
    }
  }

  /** Whether no follower is missing, and each has flushed up to {@code position}. */
  boolean allHave(long position) {
    return followers.size() == size && flushedOnAll() >= position;
  }

  /** How far every follower has flushed, or 0 while a dropped follower awaits its replacement. */
  long flushedOnAll() {
    long lowest = followers.size() == size ? Long.MAX_VALUE : 0;
    for (FollowerProgress follower : followers) {
      lowest = Math.min(lowest, follower.flushed);
    }
    return lowest;
  }

  /** Whether no follower is missing, down, full or waiting to be admitted. */
  boolean allCount() {
    for (FollowerProgress follower : followers) {
      if (!follower.counts()) {
        return false;
      }
    }
    return followers.size() == size;
  }

  void markLateIfBehind(long position) {
    followers.stream()
        .filter(follower -> follower.flushed < position)
        .forEach(
            follower -> {
              follower.keepingUp = false;
              follower.replicator.markLate();
            });
  }

  /** Whether every follower should soon have flushed the records up to a position. */
  boolean allAreDue(long position) {
    for (FollowerProgress follower : followers) {
      if ((follower.sent < position && !follower.keepingUp) || follower.replicator.isLate()) {
        return false;
      }
    }
    return true;
  }

  /** Whether too few replicas are reachable to commit anything more. */
  boolean isMajorityUnreachable() {
    long reachable =
        followers.stream().filter(follower -> !peers.isDown(follower.replicator.disk())).count();
    return 1 + reachable < majority;
  }

  /** Whether full disks leave too few replicas to commit anything more. */
  boolean isBlockedByFullDisks() {
    int others = 0;
    boolean anyFull = false;
    for (FollowerProgress follower : followers) {
      anyFull |= follower.replicator.isFull();
      others += follower.replicator.acceptsAppends() ? 1 : 0;
    }
    return anyFull && 1 + others < majority;
  }

  void flushedLocally(long position) {
    flushedLocally = position;
  }

  long flushedLocally() {
    return flushedLocally;
  }

  /** How far every replica has flushed, the writer's own copy included. */
  long flushedEverywhere() {
    return Math.min(flushedLocally, flushedOnAll());
  }

  /** How far a majority has flushed, and at least {@code known}. */
  long flushedOnMajority(long known) {
    long reached = isOnMajority(flushedLocally) ? Math.max(known, flushedLocally) : known;
    for (FollowerProgress follower : followers) {
      reached = isOnMajority(follower.flushed) ? Math.max(reached, follower.flushed) : reached;
    }
    return reached;
  }

  private boolean isOnMajority(long position) {
    int holders = flushedLocally >= position ? 1 : 0;
    for (FollowerProgress follower : followers) {
      holders += follower.flushed >= position ? 1 : 0;
    }
    return holders >= majority;
  }

  private void release(FollowerProgress follower) {

    follower.replicator.remove(follower);
    peers.unwatch(follower.replicator.disk());
  }
}
