# 164. With four to nine brokers, groups' requests escaped the fair queue

**Showed:** among five brokers, one client's request was served behind all 4,000 of another's.

**Found by:** a reviewer of the fixes of the Kafka listener.

**Cause:** the `QuorumGate` of [83](83-first-seconds-of-a-minority.md) came after the `FairQueue`. So the queue rationed only the cheap step of joining a round, and the gate then served a whole round in one turn, in the order of arrival.

**Fix:** the gate comes first, as it does for produces.

**Test:** `GroupFloodTest`.

**Cost:** none.
