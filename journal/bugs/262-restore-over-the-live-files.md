# 262. The guide let a backup be unpacked over the live files

**Showed:** after `tar xf` over each stopped broker's directory, the cluster still had every later record. If journal files had been trimmed since the backup, all brokers set their files aside instead. No record or backup was lost.

**Found by:** a tester of the operator's tools.

**Cause:** the steps said to empty only the directories that had no copy. A start replays whatever journal files follow the restored ones.

**Fix:** the steps now begin by emptying every directory. A broker still cannot tell such a mixture from a crash, since the journal does not name its boots.

**Test:** none can fail for a sentence. The tester's script passes with the new steps, which are those that the tests of restores have always taken.

**Cost:** none.
