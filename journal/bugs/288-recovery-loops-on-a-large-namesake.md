# 288. A recovery began again for ever if a taken-back namesake had very many segments

**Showed:** once, on real brokers, in the case of [277](277-recovery-prefers-a-taken-back-namesake.md) with 19,171 segments and a name of 200 characters. Each attempt failed, since a change was too large to replicate.

**Found by:** a tester of the fix of 277, which caused it.

**Cause:** all the namesake's tails were listed by one command.

**Fix:** a command has at most 5,000. If the leader changes between two, this recovery does not list the rest, and deletes none of them. The case was not run again on real brokers.

**Test:** `SegmentChainTest.theTailsOfALongHistoryThatWasTakenBackFitInCommands`.

**Cost:** none.
