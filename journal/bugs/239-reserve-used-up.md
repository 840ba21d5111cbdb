# 239. Full brokers could use up their own reserves, and then delete no topic

**Showed:** in `simulate`, seed 6000150 at 69bdf459, and 6100200 and 6100850 at e1d4b1fd. Every disk was full, all restarted, and 1,500 topics failed over. Two or three brokers then flushed nothing more, and no topic could be deleted.
It was far less rare than that. With those seeds' storage settings, 20 of 24 scripted runs left some broker so, and only one of them failed the deletion.

**Found by:** the simulator.

**Cause:** the rewrite of the Raft logs, which should free space, needed more than the reserve had. The journal then waited for ever with that group half written. The fix of [183](183-elections-after-full-disks.md) had no part in it.

1. The reserve is twice the Raft logs, and a log that is rewritten often becomes a snapshot. But each item of a snapshot repeated its topic's name, so with long names it was over three times as large as its log: 58 kB became 194.
2. A snapshot's chunks were rewritten before their log. If the log then became a new snapshot, one journal group held both the old snapshot and the new.

**Fix:** a topic's name is in a snapshot once, and a group's log is rewritten before its chunks. With the first alone, one of the 24 runs still exhausted a reserve. With both none did, nor did 12 with 6,000 topics.
The three seeds pass at their own commits, also when the fix is switched on only as the disks fill, so that the run is the same until then.
Of 154 fresh seeds from 7,000,000 that fill every disk with those settings, one failed, by [259](259-deleted-files-come-back-on-a-full-disk.md). With that fixed too, 121 from 7,100,000 with any settings passed.
Three real brokers, each on a tmpfs of 900 MiB with 240,000 topics, were filled, killed and started, and a deletion freed its space in 3 s. The build without the fix passed that too, so the bug has been seen only at the simulator's sizes.

The reserve is still an estimate. Metadata that grows by more than about half after something else has filled the device can exhaust it, which is [291](291-restarts-use-up-the-reserve.md).

**Test:** `ExhaustedReserveTest`, now a scenario, demands that every broker can be emptied. `RaftLogIndexTest` has the order.

**Cost:** the snapshot's format changed, and the journal's version with it, so older data is refused.
