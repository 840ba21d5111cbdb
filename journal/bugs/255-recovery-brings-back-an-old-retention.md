# 255. A vnode's recovery brought back an old retention, which deleted intact records

**Showed:** on real brokers. Quiet topics' retention was raised from 30 s to for ever, and they were split. After `cluster recover` it was 30 s again, and all their records were deleted.

**Found by:** a tester of the operator's tools.

**Cause:** only the active segments' descriptors got new settings. A segment that is sealed empty is deleted with its descriptor, and its successor has none until it has records.

**Fix:** the replicas of the 16 newest sealed segments store them too (`SettingsSpread`). Retention deletes those last. Describing each empty segment's successor would have cost every failover three more requests for each idle range.
A broker that is down at the change still misses it, and so do all if the vnode's leader fails right after the commit. No recovery can rule that out, so it pauses the retention of each topic that has one.
The status names those topics until `keel topic resume-retention` confirms them, or a change replaces each of their limits. The settings stay as they were found, so an application that creates its topics at each start goes on working.

**Test:** `RetentionAfterRecoveryTest.aLongerRetentionOutlivesTheEmptySegmentThatHeardOfIt`, and `PausedRetentionTest`.

**Cost:** a recovery takes the operator one more step, and the disks fill until then. Protocol: `StoreSettings`, sent about 48 times for a change of settings; `ResumeRetention`; and a field each in a topic's description and a vnode's status. Format: a command, and an item in snapshots.
