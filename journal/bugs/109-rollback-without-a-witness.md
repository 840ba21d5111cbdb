# 109. A restored disk whose only witness is down lets a seal leave out acknowledged records

**Showed:** a writer and one follower acknowledged two records while the other follower was cut off. The writer died, and the first follower was restored from before them. The followers sealed the segment without those records. Raft entries can be taken back in the same way.

**Cause:** only the dead broker knows that the disk once held more.

**Fix, for a restore of files:** a copy is not the same disk, as had been assumed: its files have other inode numbers and change times. A broker records those (`DirectoryStamp`), and one that finds them changed
waits for every broker on the roster. A plain restart waits no longer than before.

At first it waited for those that served by the map on its disk, or by the current one. But it saves each map while it waits, so once the witness was marked lost, one more restart let it through, and the records were sealed out.
It also waited for ever for a broker that had left the roster. And its log advised an empty directory, which loses data if every broker says so, as after a restore of all.

**Open:** for a snapshot of the whole volume, or a tool that rewrites only the changed files and does so in place. The two live brokers have the very disks and messages that they would have if the records had never been sent, and the follower had only been restarted. In that run they must seal, since one dead broker and one restart may not stop a range. So no rule can serve both runs. These ways were weighed, and none was built:

- **A start waits for every broker that it shares data with.** A power cut that one broker does not survive would then need an operator.
- **It waits until those are lost.** That costs `--lost-after` at each such start, and loses the records all the same if the witness returns later.
- **Acknowledge only once a third broker has the watermark.** With three brokers, none may then be down.
- **Put the records back when the witness returns.** Readers have passed them by then, and later records of their keys are stored.

**Open too:** a copy of either kind passes if it lacks only Raft entries of the last second, and their other holder crashed within that second. That holder has then saved no watermark that proves the rollback, and its log looks like one
whose last entries were never committed, which Raft may overwrite. The [fix for records](116-tail-of-the-last-second.md) would serve: commit on two of three only once they have saved each other's watermarks. It was not built for Raft.

What could be done is done: a start waits for every peer that seems alive, [no position is used twice](98-late-rollback-reuses-positions.md), and the records are kept and listed as an orphaned tail once the witness returns.

**Test:** `CopiedDirectoryTest`, `CopiedDirectoryAmongManyTest` and `DirectoryStampTest`. For a volume, `LateRollbackTest.theLogKeepsThoseRecords` is expected to fail. `RolledBackDiskTest` is its control, with the witness up. For Raft entries, the second run of `RolledBackRaftEntryTest` is expected to fail.

**Cost:** a directory that was moved by copying, or whose files were given another owner, mode or label, waits at one start for all brokers, even lost ones that are not yet rebuilt, or for an operator. Format: two more files.
