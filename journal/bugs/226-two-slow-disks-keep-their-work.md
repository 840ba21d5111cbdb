# 226. Two slow disks of seven kept their work for good

**Showed:** on real brokers whose flushes took 1.5 s, several topics waited up to 21 s, and the status called no broker degraded.

**Found by:** a tester of the fix of 208.

**Cause:** since [that fix](208-writer-with-a-slow-network.md) their healthy writer called itself slow too. Three of seven are over a third, at which slowness is put down to the load and nothing moves.

**Fix:** a follower that calls itself slow is no evidence against its writer's network.

**Test:** `SlowWriterTest.twoSlowDisksOfSevenAreDegradedThoughTheyFollowOneWriter`.

**Cost:** none.
