# 136. After 50,000 topic names, a gRPC stream's unnamed records could overtake each other

**Showed:** with 60,000 other names tried in between, a record was stored before 36 of the 40 that had been sent ahead of it under its key.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** a gateway replaced the producer that all unnamed requests share, to forget the names, while it had records under way.

**Fix:** `SharedProducer` keeps a producer for each of 25,000 topics, and forgets only one that is idle.

**Test:** `SharedProducerTest`.

**Cost:** none.
