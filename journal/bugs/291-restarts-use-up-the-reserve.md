# 291. On disks that something else keeps full, restarts use up the reserve

**Showed:** on the simulator, with four brokers and 1,500 topics. Every disk was filled to its last byte, and all brokers were restarted again and again. At the seventh or eighth time two of them used up their reserves, and then no topic could be deleted.
Nothing is lost. It has not been seen on real brokers.

**Found by:** a developer, as the limit of the fix of [239](239-reserve-used-up.md).

**Cause:** a restart ends every segment that its broker was writing. Each seal adds to the vnode's state and to its replicas' checkpoints, even if the segment is empty, and that space comes out of the reserve.
Once the reserve is smaller than a rewrite of the Raft logs, the journal waits for space.

**Open:** a reserve is finite, and a reader needs a seal after each restart. So a whole fix must at some point refuse seals, and with them reads, to keep deletions possible. That was not built.
A part was built: while every broker is full, `WriterBalancer` left a restarted writer's segments alone until a client asked for them. The reserves then lasted through 16 restarts, in two runs.
It was left out. It spares only topics that have no reader and no retention, and it would take the failovers out of the check that found 239.
Grow the volume, or remove what else is on it, and the broker goes on by itself.

**Test:** `ExhaustedReserveTest.alsoAfterManyRestarts` is expected to fail.

**Cost:** none.
