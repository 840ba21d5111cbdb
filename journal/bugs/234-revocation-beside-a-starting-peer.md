# 234. A revoked token was accepted while the only peer that knew was still starting

**Showed:** on real brokers, one that had missed a revocation accepted the token for all the 40 s that were watched. Its peer had a copied directory, and waited for the third broker.

**Found by:** a tester of the fix of 195.

**Cause:** [that fix](195-tokens-from-before-a-restore.md) had a serving broker ignore a starting peer's revocations. That peer still counted towards the majority that lets a broker accept tokens.

**Fix:** a starting peer's revocation suspends its token, until the root or a peer that has passed says whether it holds.

**Test:** `TokensOfAStartingBrokerTest.aBrokerThatWasAwayHearsFromThePeerThatLetsItStart`.

**Cost:** the token gets `UNAVAILABLE` meanwhile, and not `UNAUTHENTICATED`.
