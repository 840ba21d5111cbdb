# 165. Any token could read the names of the topics in `--kafka-partitions`

**Showed:** a token with no right on a topic found its name in the cluster's view.

**Found by:** a reviewer of the fixes of the Kafka listener.

**Cause:** the fix of [137](137-listeners-differ-in-partitions.md) put the flag in the roster, which any token may read.

**Fix:** a client with a token gets the view and the map without Kafka's listeners.

**Test:** `AccessRightsTest.theRosterDoesNotNameTheTopicsThatKafkasListenersPartition`.

**Cost:** none.
