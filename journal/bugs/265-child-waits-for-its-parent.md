# 265. A vnode with two live replicas has no leader while an earlier vnode has none

**Showed:** on real brokers, one of which had been down for some splits. Two others failed as it returned, and no topic answered, though two of the four vnodes had a majority up.
With one failure and 64 vnodes, topics came back one after another over 8 s.

**Found by:** a tester of the fix of 238.

**Cause:** [that fix](238-parent-keeps-the-childs-topics.md) did not start a child's replica while any earlier replica on its broker might still have the child's arc. That replica was only behind, and could not catch up without a leader.

**Fix:** the child's replica starts at the first message of a leader or candidate. It waits only if a replica here had the child's arc under a leader of a later term than the sender's log has.
A child's terms follow its ancestors', so that takes a rollback.

**Fix, for a child that is elected before its parent splits again:** after a restart, a log shows such a leader only by its snapshot or its commands. If the second history has neither, the first history's child can serve.
On the simulator, a third replica then took the new handover, with its later term, won an election, and overwrote a topic's creation. Now the state of a repeated split ranks by the parent's last command before it (`SplitHandover.logTerm`), so it displaces the first child only if the second history has a command.

**Left, as part of 109:** the second history's first command would have to commit between the child's start and the repeated split. A leader that has the map splits at once, so it must lack a map that its follower has. No run has shown that.

**Test:** `MissedSplitTest`. `SplitTakenBackTest.aSplitThatOnlyTheMapHasIsMadeAgainFromTheLaterState` fails if the replica never waits, and `aFirstChildThatServesAgainKeepsItsCommits` without the second fix.

**Cost:** format: an optional field in a vnode's snapshot.
