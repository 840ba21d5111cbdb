# 152. A revocation was confirmed though the brokers that went on serving never heard it

**Showed:** three of seven brokers, with the root's majority, were cut off. A revocation sent at that moment succeeded, and half a minute later the other four still served the token, records included.
So did one that was confirmed just before the cut. Promise S7 says that a revoked token stops working within seconds.

**Found by:** a reviewer of the fixes of security.

**Cause:** [a minority refuses to revoke](120-revoked-token-still-describes.md), but takes seconds to learn that it is one. And the root's majority need not meet the brokers' majority.

**Fix:** after the commit, the root's leader sends the revocations to the whole roster, and confirms once a quorum has them (`RevocationSpread`). Every side that may serve has one of those. Otherwise the outcome is unknown, and the message says why.

**Test:** `TokenRevocationTest`: `norDoesItInTheSecondsBeforeItKnowsThatItIsAMinority`, and the one after it.

**Cost:** a ping to every broker for each revocation.
