# 306. Lost volumes that returned after a recovery became the cluster again

**Showed:** two volumes of three went missing, and the root and the vnodes were recovered with empty stand-ins. At the next restart the two brokers had their old volumes again. They served the history from before the recovery, and the survivor stopped as if a restore had missed it.
Records and commits since the recovery were gone, and terms fell. What the two then acknowledged was lost when the latest directories were put back. If the survivor was never stopped, both histories ran on, and no log said why.

**Found by:** a tester of the operator's tools.

**Cause:** the fix of [194](194-missed-broker-after-replacements.md) took any peer with an old map, on a disk that had since left, for a restored copy. So the survivor kept its map from the two, and counted them against itself. They were a quorum of their old roster, and nothing told them of the recovery.

**Fix:** the survivor's watermarks tell the two cases apart. A backup lacks what its disk flushed later, and the lost volume has it all. If a recovery has given a disk up, it is not behind the watermarks that a peer has of it, and it shows no sign of being a copy:

- The peer says so in the startup check, and the disk serves nothing until it has the recovered map (`RecoveryFenceCheck`). It gets that once most of the recovered cluster is up, as before.
- If it serves already, it stops when that peer cannot give it the map.
- Such disks alone never make the survivor stop (`RollbackWitness`). It waits for a quorum, and names them in its log.

Neither side changes its files, so the operator can still choose either history.

Two cases remain, since they cannot be told from a sound one. Volumes that start out of every survivor's reach serve until they hear from one, which is [290](290-replaced-majority.md).
And volumes that come back as copies (copied files, a new owner, a snapshot that lacks the last writes), or that no running survivor ever met, are a restore that missed the survivor.

**Test:** `OldVolumesAfterARecoveryTest`.

**Cost:** new fields in `PullMap` and in the reply to `CheckDisk`. A given-up broker that was never stopped now stops if the first survivor that it meets is starting, or in a minority; it joins anew at a later start.
Take a restore to before a recovery, which misses a broker that last saw the lost disks before the backup. If the copies show no sign of being copies, they wait or stop until that broker is emptied, as their logs say.
