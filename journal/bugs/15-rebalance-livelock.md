# 15. Two members that needed 15 s for a batch expelled each other for ever

**Showed:** With no fault, 2,000 records were handled 81,500 times in half an hour, and none was committed.

**Found by:** the reviewer of groups and cursors, for the first list.

**Cause:** A member had 10 s to release keys, though it sent heartbeats and was within its poll interval. The expelled member joined again, and so began the 10 s of the other.

**Fix:** The release timeout is five minutes, and runs only while the member goes on fetching. So the time for a batch is bounded by its client's poll interval alone, whatever that is, with no setting to pass through HTTP or gRPC. A subscription's poll interval begins again at each record that it finishes, and at each attempt that brings one nearer the dead-letter topic.

**Test:** `SlowBatchRebalanceTest`, `ReleaseTest`, and the slow members of `keel-lab simulate`.

**Cost:** Keys that are being revoked wait for a slow member. An HTTP or gRPC member that hangs, yet sends heartbeats, now keeps its keys through a rebalance too, until it is stopped or its session is deleted. `Sync` and `Heartbeat` have a new field.
