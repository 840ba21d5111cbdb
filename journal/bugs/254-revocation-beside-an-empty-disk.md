# 254. A revoked token worked again where an emptied broker made the majority

**Showed:** on real brokers, two of five missed a revocation. The other three then went down, and one came back with an empty disk. The token read from, and produced to, every topic that the first two held.

**Found by:** a tester of the operator's tools.

**Cause:** a revocation returns once a quorum has it, so that every serving side has a broker that knows. But sides are counted by name, and the broker that both quorums shared had forgotten.

**Fix:** while some broker has a new disk, and those that have kept theirs are no quorum, only the bootstrap token is served.

**Test:** `ForgottenRevocationTest`.

**Cost:** other tokens get `UNAVAILABLE` there, until one more broker returns or the root has taken in the new disk. An operator who recovers the root needs the bootstrap token.
