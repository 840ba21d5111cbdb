package dev.keel.protocol.cluster;

/**
 * One disk's time as a replica of one Raft group. A disk that leaves a group forgets its log and
 * its votes, so if it joins again, it does so as a new incarnation.
 *
 * @param since the epoch of the map that sent it there, or zero for an initial replica
 */
public record ReplicaIncarnation(DiskId disk, long since) {
  public static ReplicaIncarnation initial(DiskId disk) {
    return new ReplicaIncarnation(disk, 0);
  }
}
