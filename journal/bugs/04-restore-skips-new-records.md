# 4. After a restore of all brokers, a running group skipped new records and committed past them

**Showed:** A member that kept running waited at its old position until the restored log had passed it. A saved cursor did the same, and new records had the ids of lost ones.

**Found by:** the reviewer of operations, for the first list.

**Cause:** A restored cluster used positions again.

**Fix:** An explicit step that starts a new epoch would fail whoever forgets it, and from inside a restore looks just like a restart of all. So both are treated alike (`RestoreGap`): if a segment is sealed by fencing, and one of those replicas has ever been restarted, the successor starts at a position that rises with the time. What the restore took away lies in a gap, as after a revival. An old cursor need not be refused, since it is before every new record, and no id is used twice. A running member is refused and joins again: see [55](55-restore-wedges-clients.md).

A review found two holes. One clock that was behind prevented the gap, so the vnode's majority now decides if the fenced replicas disagree. And a revival skipped 2^40 positions, which is 37 hours of that time, so a restore in those hours left no gap; it now skips 2^29, or 66 s. A majority of wrong clocks still defeated it, so the gap [has since been made random](110-restore-under-wrong-clocks.md), and such a cursor is refused.

**Test:** `RestoredClusterMembersTest`, `RestoredClusterCursorsTest`, `RestoreUnderWrongClocksTest` and `OfflineRangeTest.aCursorFromAfterARevivalSkipsNothingAfterARestore`.

**Cost:** After such a failover, a range's positions take about five more bytes in each batch's header and each step of a cursor. Clocks that differ by over a second add a round trip to it. A segment takes at most 2^29 records, so a range whose vnode cannot roll it stops there. Format: a field in `FinishSeal`, and one in `Fenced`.
