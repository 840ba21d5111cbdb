# 4. After a restore of all brokers, a running group skipped new records and committed past them

**Showed:** A member that kept running waited at its old position until the restored log had passed it. A saved cursor did the same, and new records had the ids of lost ones.

**Cause:** A restored cluster used positions again.

**Fix:** An explicit step that starts a new epoch would fail whoever forgets it, and from inside a restore looks just like a restart of all. So both are treated alike (`RestoreGap`): if a segment is sealed by fencing, and one of those replicas has ever been restarted, the successor starts at a position that rises with the time. What the restore took away lies in a gap, as after a revival. An old cursor need not be refused, since it is before every new record, and no id is used twice. A running member is refused and joins again: see [55](55-restore-wedges-clients.md). This needs the restored brokers' clocks not to be behind the last such seal.

**Test:** `RestoredClusterMembersTest` and `RestoredClusterCursorsTest`.

**Cost:** After such a failover, a range's positions take about five more bytes in each batch's header and each step of a cursor. Format: a field in `FinishSeal`, and one in `Fenced`.
