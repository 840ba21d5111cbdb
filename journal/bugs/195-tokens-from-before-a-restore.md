# 195. A broker that was missed in a restore spread tokens that could not be listed or revoked

**Showed:** the missed broker stopped, as it should. But a token that the restore had taken back worked again at every broker, and the next new token did not.

**Found by:** a tester of the operator's tools.

**Cause:** gossip took tokens and revocations from any sender with the cluster's id. The brokers' lists were then ahead of the root's, which gave the same ids out again.

**Fix:** they are taken only from a disk on the roster that has passed its startup check. Brokers that are both still starting take each other's revocations of tokens that they already have, so that a cold start serves no revoked token.
A revocation counts a peer as told only if its reply shows as many revocations.

Gossip carries three more things. Leader hints were already taken only from the roster, and a starting broker has none of its own. Maps are the subject of [194](194-missed-broker-after-replacements.md). Members' states are not saved, and each broker refutes what is wrong of itself.

**Open:** nothing tells whether a starting broker's revocations have been taken back, and the fix errs both ways. Both cases showed on real brokers, and the first came with the fix. No fix has been tried.

- A broker that has passed ignores them, yet counts that peer towards the majority that lets it accept tokens. So if it missed a revocation, it accepts the token until a peer that knows has passed. A copied directory does not pass while any broker is down.
- Brokers that are starting take them. So if one broker's copy is put back only after it has started once, a token that was revoked since the backup is listed, but refused.

**Test:** `TokensAfterARestoreTest`. Both tests of `TokensOfAStartingBrokerTest` are expected to fail.

**Cost:** a field in each gossip message. A broker hears no revocation from a newcomer until it has the map that names it, nor, once it serves, from a peer that is still starting.
