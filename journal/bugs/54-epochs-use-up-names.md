# 54. One Kafka producer's epochs used up a range's names

**Showed:** each refused batch began a new epoch, which took one more of the 50,000 names.

**Found by:** the reviewer of the clients, for the first list.

**Cause:** the epoch was part of the name.

**Fix:** the epoch is in the high bits of the sequence number. A late batch of an earlier epoch is thereby refused too.

**Test:** `IdempotentProduceTest.allOfAProducersEpochsTakeOneName`, and `aLateBatchOfAnEarlierEpochIsNeitherStoredNorAcknowledged`.

**Cost:** none.
