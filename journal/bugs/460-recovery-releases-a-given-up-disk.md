# 460. After a vnode's recovery, a given-up disk dropped its orphaned tails unasked

**Showed:** on the simulator. A disk that was given up came back, and its tails were listed. Their vnode then lost all its replicas and was recovered. No tail was listed any more, though none had been discarded.

**Found by:** running the stories of a late rollback through `cluster give-up`.

**Cause:** a recovery asks no given-up disk for its copies, so the new vnode knew of no tail there. The disk audited its copies only at its start, and took that answer as leave to start again empty.

**Fix:** such a disk audits its copies again after every recovery, and is released only on the strength of its latest audit (`CopyAuditor`).

**Test:** `TwoHistoriesAndNoSurvivorTest`.

**Cost:** one audit for each recovery, on a given-up disk only.
