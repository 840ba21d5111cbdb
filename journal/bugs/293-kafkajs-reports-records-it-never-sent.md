# 293. KafkaJS reported records as stored that it had never sent

**Showed:** on real brokers, with 33 KafkaJS 2.2.4 producers that refreshed their metadata often. Over a pause of 70 s, three lacked acknowledged records.
Over kills and short pauses, with 3% of the requests' connections closed, four did. Five of those seven sent to four topics with `sendBatch`.

**Found by:** a developer, while fixing [274](274-kafkajs-resend-under-new-numbers.md).

**Cause:** two faults of KafkaJS. Neither depends on the kind of broker, though neither was run against Kafka.

- The retry of a `sendBatch` leaves out the brokers that have answered, even if the failed topic has moved to one of them. It also sends again to those that are still to answer, which stores records twice. This is from its code.
- If a connection closes between a request for metadata and its answer, KafkaJS can label another connection with the closed one's node id. It then finds no partitions for that node, and sends a produce request with no topics.
  Keel answered that without an error, which KafkaJS took for an acknowledgment. One producer sent 406 such requests.

**Fix:** since 274 KafkaJS sees one leader, so a send is one request, [except after some resets](317-kafkajs-sendbatch-stored-twice.md). A produce request with no topics gets `INVALID_REQUEST`, for a partition that other clients do not look for (`KafkaRefusals.ofEmptyProduce`).

**Test:** `KafkaJsFailoverTest.aRequestWithoutItsRecordsIsNotAcknowledged`, and `allItsTopicsHaveOneLeader`.

**Cost:** that of 274. A producer that has mislabelled its leader now fails its sends, until it is replaced. In the second run above, repeated with the fix, one of 33 did, and none lost a record.
That is bug [327](327-kafkajs-mislabels-its-leader.md).
