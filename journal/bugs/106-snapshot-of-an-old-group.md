# 106. A new replica of an old Raft group stalled its broker's control thread for seconds

**Showed:** found by reading. Installing a snapshot at index 3.15 billion, which is a year at 100 entries a second, took 6.2 s of one core. Every move or repair of such a vnode would do that to the newcomer's broker.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** MicroRaft cleared one slot of its ring for each index between its log's first and the snapshot's, though it held none of them.

**Fix:** it clears only the entries that it holds (patch 29).

**Test:** `OldLogTest`.

**Cost:** none.
