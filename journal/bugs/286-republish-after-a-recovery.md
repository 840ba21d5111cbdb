# 286. After a late rollback and a vnode's recovery, `orphans republish` stores resent records twice

**Showed:** on real brokers, in the case of [275](275-republish-of-a-taken-back-segment.md). A named producer had resent three records of a listed tail. Two replicas were then lost, and the vnode was recovered from an up-to-date survivor. `keel orphans republish` succeeded, and the topic had those three twice.

**Found by:** a tester of the fix of 275.

**Cause:** by reading, the search for resends goes back to the oldest record only if the tail's first position is refused. A recovery goes on far beyond that position and forgets the skips before it, so the position is accepted. If the lost history had [skipped further](98-late-rollback-reuses-positions.md) than the live one, as it does half of the time, the search begins after the resends.

**Open:** no fix was tried, for lack of time. The search could begin at the oldest record whenever the tail is a whole segment that the topic never opened, but a listed tail does not say so. Or the topic could remember the recovery's jump for this search.

**Test:** `ResendsAfterARecoveryTest`, which is expected to fail. It tries twelve seeds, so that either history skips further in some. Its control has no recovery.

**Cost:** none. Where there is a choice, republish before a recovery.
