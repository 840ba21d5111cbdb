# 255. A vnode's recovery brought back an old retention, which deleted intact records

**Showed:** on real brokers. Quiet topics' retention was raised from 30 s to for ever, and they were split. After `cluster recover` it was 30 s again, and all their records were deleted.

**Found by:** a tester of the operator's tools.

**Cause:** only the active segments' descriptors got new settings. A segment that is sealed empty is deleted with its descriptor, and its successor has none until it has records.

**Fix:** the replicas of the 16 newest sealed segments store them too (`SettingsSpread`). Retention deletes those last. Describing each empty segment's successor would have cost every failover three more requests for each idle range.
A broker that is down at the change still misses it, and so do all if the vnode's leader fails right after the commit: [the guarantees](../../docs/guarantees-in-detail.md#after-a-vnodes-recovery) except a change that no surviving replica heard of.

**Test:** `RetentionAfterRecoveryTest.aLongerRetentionOutlivesTheEmptySegmentThatHeardOfIt`.

**Cost:** a new request between brokers, `StoreSettings`, sent about 48 times for a change of settings.
