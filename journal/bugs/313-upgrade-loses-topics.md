# 313. The fix of 302 made an upgrade from an earlier build lose topics

**Showed:** a cluster of an earlier build had deleted a topic and then made four. After a rolling upgrade all four were missing.

**Found by:** a tester of the fix of [302](302-put-of-a-new-topic-gets-404.md).

**Cause:** that fix changed what a logged creation quotes, so a replay refused old ones. The older directory was accepted.

**Fix:** nothing is released, so older data is refused, with a clear message and no change to it. The directory's version and the preamble's have risen, so that the two builds cannot form a cluster either. The disk fuzzer and the outside check's garbage had kept old versions of both, and so had not got past them. They now do.

**Test:** `DataDirectoryTest.anIdentityOfAnotherVersionRefusesTheStartAndIsLeftAlone` and `PreambleTest`.

**Cost:** no earlier build can be upgraded, and its Java clients must be replaced too.
