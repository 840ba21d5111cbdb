# 305. One join to a large group stalled the control loops, and deposed leaders

**Showed:** 900 members read 32 topics of 1,024 ranges. Each join caused 25 to 50 elections, and other groups waited 5 to 10 s.

**Found by:** a tester of the core.

**Cause:** a rebalance searched all of a topic's subscribers for each range, and merged their keys one by one, while Raft applied it on every replica.

**Fix:** a topic's least loaded subscriber is searched for only after a range has moved, and their keys are merged in pairs. The assignment is the same as before.

**Test:** `AssignorTest` counts the bytes that a rebalance allocates. That shows the merge. The search allocated nothing, so only the tester's script shows it.

**Cost:** none.
