# 8. A second broker with the same id waited unseen, and displaced the real one at its restart

**Showed:** A rolling restart gave each id to a waiting process. After a restore drill, that moved the cluster onto the drill's hosts.

**Found by:** the reviewer of operations, for the first list.

**Cause:** A refused broker retried for ever, and the id passed as soon as the old disk was down in gossip.

**Fix:** A broker that is refused stops if its id's holder answers. An id passes to another address only once its disk is lost or removed (`DiskReplacement`). A broker that is not on the roster is not ready.

**Test:** `WaitingNamesakeTest`.

**Cost:** A replacement at a new address waits for `--lost-after`, unless the old broker is removed.
