# 273. A vnode's recovery with no survivor prefers a history that a late rollback had taken back

**Showed:** on the simulator. After a [late rollback](109-rollback-without-a-witness.md), a vnode lost all its replicas, and the witness still had copies of both histories. The recovery left out an acknowledged record, and put back records and a retention that had been taken back.

**Found by:** a developer, while reading the fixes of 271 and 272.

**Cause:** a recovery takes the highest segment number and the highest version of the settings for the latest. Either may be of the first history, and with no survivor nothing else is asked.

**Open:** no fix has been tried yet. The terms in which the segments were opened could order the histories.

**Test:** both of `TwoHistoriesAndNoSurvivorTest` are expected to fail.

**Cost:** none.
