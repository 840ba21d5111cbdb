package dev.keel.protocol.cluster;

/**
 * One disk's time as a replica of one Raft group. A disk that leaves a group forgets its log and
 * its votes, so if it joins again, it does so under a new tenure.
 *
 * @param since the epoch of the map that sent it there, or zero if it was there at the founding
 */
public record ReplicaIncarnation(DiskId disk, long since) {
  public static ReplicaIncarnation initial(DiskId disk) {
    return new ReplicaIncarnation(disk, 0);
  }
}
