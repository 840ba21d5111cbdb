# 322. The first fix of 305 stalled the control loops for a group whose members read different topics

**Showed:** nine members each read another 800 of 1,000 topics. A join took 3 to 9 s, and caused up to 60 elections.

**Found by:** a tester of the fix of [305](305-one-rebalance-deposes-leaders.md).

**Cause:** that fix kept each distinct set of subscribers in order of load, so each range that moved updated hundreds of trees.

**Fix:** the trees are gone. Each topic remembers its least loaded subscriber until any range moves, so it never searches more than before 305.

**Test:** `AssignorTest.norRangesTimesTheSetsOfSubscribers`.

**Cost:** none.
