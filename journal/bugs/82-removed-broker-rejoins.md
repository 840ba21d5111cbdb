# 82. A broker that was removed while it was away rejoined by itself

**Showed:** A broker was removed while cut off or frozen. When the fault ended, the same process served again.

**Found by:** the reviewer of operations, for the first list.

**Cause:** Only the broker itself remembered its removal, and only if it had seen the map in which it was draining.

**Fix:** The root remembers the epoch of each of the last 2,048 removals, and refuses a boot that began before it. A boot learns that epoch from its peers in the rollback check. The broker's own bookkeeping is gone.
A review found that a broker which had started while cut off learnt the epoch only after its removal, and rejoined. So only the answers of a boot's first 10 s count, and the map on its disk.
A second review fitted the start, the removal and the heal into 7 s. So a peer also says how long ago it last saw a disk leave the roster, and its answer counts only if the boot is younger.

**Test:** `RemovedWhileAwayTest`.

**Cost:** Format: a field in the root's snapshot, and one each in `RegisterBroker` and `CheckDisk`'s answer. A removed broker that is started again to join anew, and reaches no peer for 10 s or before another broker leaves, may need another start.
