# 85. A token could use another's producer name or id, so that its records were acknowledged and dropped

**Showed:** two tokens with `produce` on one topic sent under one name and number. The second was acknowledged, and its record never stored. `SECURITY.md` admitted it.

**Found by:** the authors of the documents, which admitted it.

**Cause:** a name or an id belonged to the topic, whoever used it.

**Fix:** a broker hashes every producer's identity with the owner of the caller's token (`Ownership`), and the gateways do so for their callers. The owner is the token's name,
unless `keel token create --owner` gives another, so a replacement token can still take over from the old one.

**Test:** `ProducerOwnershipTest`, and `TokenIsolationIT.twoTokensOfOneTopicShareNoProducerNames`.

**Cost:** a SHA-256 for each batch. A token has a new field. A resend under a token of another owner is a new record. Identities have 64 bits, so hitting one of n known producers takes about 2^64 / n hashes.
