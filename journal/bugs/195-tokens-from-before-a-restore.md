# 195. A broker that was missed in a restore spread tokens and revocations that had been taken back

**Showed:** the missed broker stopped, as it should. But a token that the restore had taken back worked again at every broker, and the next new token did not.
After a first fix, its revocations still spread: a token that the restore had brought back was listed but refused, and so was a new one that got a revoked id.

**Found by:** a tester of the operator's tools, and testers of the fix.

**Cause:** gossip took tokens and revocations from any sender with the cluster's id. The brokers' lists were then ahead of the root's, which gave the same ids out again.
And a process kept its list in memory when it set its disk aside.

**Fix:** they are taken only from a disk on the roster, and only once both brokers have passed their startup checks.
A revocation that is heard before that [must still count](234-revocation-beside-a-starting-peer.md). So it only suspends its token, in memory, until the root says whether it has revoked it (`UnconfirmedRevocations`).
A revocation counts a peer as told only if its reply shows as many revocations. A process forgets its list with its disk.

Gossip carries three more things. Leader hints were already taken only from the roster, and a starting broker has none of its own. Maps are the subject of [194](194-missed-broker-after-replacements.md). Members' states are not saved, and each broker refutes what is wrong of itself.

**Test:** `TokensAfterARestoreTest`, `TokensOfAStartingBrokerTest` and `AuthenticatorTest`.

**Cost:** a field in each gossip message. A broker hears no revocation from a newcomer until it has the map that names it, and one that is still starting does not count as told.
A suspended token gets `UNAVAILABLE`, even if it is good. If the root has not answered in 5 s, its open streams end as if it were revoked.
