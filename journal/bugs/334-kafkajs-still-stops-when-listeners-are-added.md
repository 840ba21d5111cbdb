# 334. After the fix of 316, adding listeners still stopped busy KafkaJS producers

**Showed:** with no fault, 2 of 18 and 4 of 24 producers began to fail every send at their next refresh of the metadata.

**Found by:** a tester of the fix of [316](316-kafkajs-stops-when-listeners-are-added.md).

**Cause:** the listener still moved the producer to another leader. KafkaJS then closed the old connection, which failed a send, and refreshed at once at a listener that listed the old one as a seed.

**Fix:** a listener that a producer is sending to, and that the new roster would make its seed, stays its leader for as long as it is fit.

**Test:** `KafkaJsFailoverTest.andItStaysItsLeader`.

**Cost:** such a producer does not spread to new listeners until it reconnects. [327](327-kafkajs-mislabels-its-leader.md) remains.
