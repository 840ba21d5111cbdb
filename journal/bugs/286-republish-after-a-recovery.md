# 286. After a late rollback and a vnode's recovery, `orphans republish` stores resent records twice

**Showed:** on real brokers, in the case of [275](275-republish-of-a-taken-back-segment.md). A named producer had resent three records of a listed tail. Two replicas were then lost, and the vnode was recovered from an up-to-date survivor. `keel orphans republish` succeeded, and the topic had those three twice.

**Found by:** a tester of the fix of 275.

**Cause:** the search for resends goes back to the oldest record only if the tail's first position is refused. A recovery goes on far beyond that position and forgets the skips before it, so the position is accepted. If the lost history had [skipped further](98-late-rollback-reuses-positions.md) than the live one, as it does half of the time, the search begins after the resends.

**Fix:** the search names the tail's segment. If that is older than the vnode's last recovery, and is none of the topic's sealed segments, the position is refused (`PositionResolver`), and the search begins at the oldest record.

A sibling: the search of a namesake began at its oldest record, but ended an hour or a day after that record. If the rollback had taken back the deletion of an older topic, it never reached the resends. Its span now counts from the tail's time too.

**Test:** `ResendsAfterARecoveryTest`. It tries twelve seeds, so that either history skips further in some. Its control has no recovery. The sibling was found by reading, and has no test.

**Cost:** for such a tail, the brokers read all the retained records of its ranges. Protocol: a field in `FindResent`.
