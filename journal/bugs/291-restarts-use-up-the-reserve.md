# 291. On disks that something else keeps full, restarts use up the reserve

**Showed:** on the simulator, with four brokers and 1,500 topics. Every disk was filled to its last byte, and all brokers were restarted again and again. At the seventh or eighth time two of them used up their reserves, and then no topic could be deleted.
Nothing is lost. It has not been seen on real brokers.

**Found by:** a developer, as the limit of the fix of [239](239-reserve-used-up.md).

**Cause:** a restart ends every segment that its broker was writing. Each seal adds to the vnode's state and to its replicas' checkpoints, even if the segment is empty, and that space comes out of the reserve.
Once the reserve is smaller than a rewrite of the Raft logs, the journal waits for space.

**Fix:** a reserve is finite, so seals must stop somewhere. A broker gossips when it has less free than one and a half times its Raft logs. Its vnodes then seal only for a deletion or a retention, if most of their replicas are full.

That alone passed the test, but not with a producer for every topic. A broker called itself healthy for its first 0.3 s, in which a thousand topics failed over, and the reserves were gone after four restarts.
So a broker now measures its space before it gossips.

Two other ways were not taken. Leaving a restarted writer's segments alone until a client asks spares only topics that nobody uses.
An empty segment's seal that left nothing behind would forget the skipped positions and numbers, by which a restore is noticed.

A broker that is the only full replica of its vnodes stops no failover, so it can still use up its own reserve. Its vnodes go on without it, and it waits for space.

**Test:** `ExhaustedReserveTest.alsoAfterManyRestarts` and `aTopicCanBeDeletedAfterRestartsAtWhichEveryTopicHasAProducer`.

**Cost:** producers wait once seals have stopped, which is sooner than the reserve used to end. At the simulator's sizes that can be the first or second restart, and not the seventh.
At first readers waited too, which failed the simulation's reading after a power cut of full disks. So their seals go on until a third of that space is gone (`SealSpace`).
For the same reason fewer topics fail over in `FullClusterCheck` than when it found 239.
