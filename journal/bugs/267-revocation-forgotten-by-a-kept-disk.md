# 267. A revoked token worked again if the one broker that knew had not saved it

**Showed:** on seven real brokers, three missed a revocation. After a kill of all, they started with one that had been told, and without the root's majority. The token worked if that one's disk had been slow, or a bit of its file was flipped.

**Found by:** a tester of the fix of 254.

**Cause:** a broker counted as told once it had the revocation in memory, and a damaged file read as an empty list.

**Fix:** a broker answers only once it has saved the revocation, and keeps the list in two files. It still refuses the token at once.

**Test:** `ForgottenRevocationTest.ifItHasKeptItsDiskItRemembers`.

**Cost:** a revocation's answer waits for two rounds of saves, and is *unknown* if most disks need over 2 s for one. One more file.
