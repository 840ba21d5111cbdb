# 109. A restored disk whose only witness is down lets a seal leave out acknowledged records

**Showed:** a writer and one follower acknowledged two records while the other follower was cut off. The writer died, and the first follower was restored from before them. The followers sealed the segment without those records. Raft entries can be taken back in the same way.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** only the dead broker knows that the disk once held more.

**Fix:** the restart rule. A start without the continuity proof begins a new tenure, which counts in no majority until its replica set has admitted it. So the two followers wait for the writer's disk, or for `keel cluster give-up`.
See the rule [for segments](../restart-rule-for-segments.md) and [for Raft](../own-raft-core.md).

**Test:** `LateRollbackTest.theLogKeepsThoseRecords`, and `sealing.RestartRuleTest` for each clause.

**Cost:** if one broker is away and another has lost power, the ranges and vnodes that they share wait. A machine that goes back with its memory has its proof, and is still caught only by its peers.

## Earlier fixes

These made the loss rarer, and then repaired what they could. `DirectoryStamp`, `CommitWitnesses` and `OffVolumeWatermark` are gone. The argument below shows only that Keel must wait or risk the loss, and the choice to risk it was wrong.

**Fix, for a restore of files:** a copy is not the same disk, as had been assumed: its files have other inode numbers and change times. A broker records those (`DirectoryStamp`), and one that finds them changed
waits for every broker on the roster. A plain restart waits no longer than before.

At first it waited for those that served by the map on its disk, or by the current one. But it saves each map while it waits, so once the witness was marked lost, one more restart let it through, and the records were sealed out.
It also waited for ever for a broker that had left the roster. And its log advised an empty directory, which loses data if every broker says so, as after a restore of all.

**Fix, for the last second of a Raft log:** a copy passed if it lacked only entries whose other holder had crashed before it saved a watermark. Now an entry commits once every voter has it, or once its holders have
saved each other's watermarks (`CommitWitnesses`, MicroRaft's patch 30), [as a record does](116-tail-of-the-last-second.md).

**Fix, for a volume that is restored on the same machine:** nothing within the volume can show it, so the broker also writes its watermark to a file in its user's cache directory (`OffVolumeWatermark`), before anything is acknowledged by two replicas alone.
A volume that is behind that file waits for every broker, as copied files do. The file is not flushed: if a power cut takes it, it accuses nobody.

**Fix, for a topic whose creation was taken back:** its copies looked like a deleted topic's, and the witness discarded them. Now a vnode remembers 256 deleted topics, and the highest layout version among those that it has forgotten (`DeletedTopics`).
A copy with a higher version, of a topic that is neither there nor remembered, was never in this history. It is listed as an orphaned tail, and the topic does not come back.
Left: it is still discarded if the vnode deletes more than 256 other new topics before the witness's audit.

**What they left open:** if that file is restored too, or is missing: a snapshot of the whole machine, a volume in a new machine, or in a container with no volume for that file, or a power cut just before the restore. Take brokers A, B and C, with C cut off from time *t*.

1. A and B crash at *t*. A never returns. B restarts, and C is heard again.
2. B's machine is snapshotted at *t*. A and B acknowledge a record, whose clients then go away. A crashes, B is restored, and C is heard again. A returns later than any given time.

A crash leaves what a snapshot holds. So until A returns, B and C have the same disks, clocks and messages in both runs, and any rule acts alike in both. If they ever seal without A, run 2 loses an acknowledged record though A and C survive.
If they never do, then in run 1 no record of the range can be read or written again, though a majority survives with sound disks. That breaks the brief's promise that a cursor delivers every acknowledged record, and Keel's that it recovers with no operator.
Run 1 has only the faults that the brief names, and run 2 needs an operator to do what the documents forbid. So Keel seals. A wait of bounded length only moves the time at which A must return.

The other choice was tried: with every start waiting for the whole roster, 22 of the 100 simulated runs from seed 4,100,100 never recovered (`100 runs, 9863 simulated seconds, 22 violations`). It was undone, as the worse bug.
Acknowledging only once a third broker has the watermark would stop three brokers whenever one is down. Putting the records back when A returns would break their keys' order.

What could be done is done: a start waits for every peer that seems alive, [no position](98-late-rollback-reuses-positions.md) or [segment's number](180-witness-of-a-rollback-crashes.md) is used twice, and the records are kept and listed as an orphaned tail once the witness returns.
The replicas of a Raft group then [settle on one history](217-diverged-replicas.md). So does [the map](230-map-taken-back.md), and [deletions are undone](229-retention-taken-back.md). Groups whose [moves of replicas](248-move-taken-back.md) were taken back are repaired.

**What they cost:** a directory that was moved by copying, or whose files were given another owner, mode or label, waits at one start for all brokers, even lost ones that are not yet rebuilt, or for an operator. So do the volumes of a whole cluster that is restored in place.
A Raft commit takes as long as the slowest voter, and not the median. With a voter away it takes one more round trip and fsync, and the first waits up to 40 ms more. On the simulator a busy vnode's commit now takes 5.1 ms, where it took under 5. It was not measured on real disks.
An audit asks twice about a deleted topic's copies.
Format: two more files, and one outside the data directory; up to 5 KB in a vnode's snapshot, and a field in a tail. Protocol: two Raft messages, and a topic's name and version in `FindNeededCopies`.
