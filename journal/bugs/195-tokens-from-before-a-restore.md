# 195. A broker that was missed in a restore spread tokens that could not be listed or revoked

**Showed:** the missed broker stopped, as it should. But a token that the restore had taken back worked again at every broker, and the next new token did not.

**Found by:** a tester of the operator's tools.

**Cause:** gossip took tokens and revocations from any sender with the cluster's id. The brokers' lists were then ahead of the root's, which gave the same ids out again.

**Fix:** they are taken only from a disk on the roster that has passed its startup check. From one that is still starting, a broker takes only revocations of tokens that it already has, so that it [serves no revoked token](234-revocation-beside-a-starting-peer.md).
A revocation counts a peer as told only if its reply shows as many revocations.

Gossip carries three more things. Leader hints were already taken only from the roster, and a starting broker has none of its own. Maps are the subject of [194](194-missed-broker-after-replacements.md). Members' states are not saved, and each broker refutes what is wrong of itself.

**Open:** nothing tells whether a starting broker's revocations have been taken back. So if one broker's copy is put back only after it has started once, a token that was revoked since the backup is listed, but refused.
So was a new token that got the id of such a one, in one of seven runs on real brokers. No fix has been tried.

**Test:** `TokensAfterARestoreTest`. `TokensOfAStartingBrokerTest.aTokenThatARestoreBringsBackWorks` is expected to fail.

**Cost:** a field in each gossip message. A broker hears no revocation from a newcomer until it has the map that names it.
