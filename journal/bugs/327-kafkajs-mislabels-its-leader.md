# 327. KafkaJS can mislabel its connection to the leader, and then fails every send

**Showed:** on real brokers, over kills and short pauses, with frequent refreshes of the metadata and 3% of the requests' connections closed. One producer of 33 failed its sends with `INVALID_REQUEST` until it was replaced. It lost no record.

**Found by:** a developer, while fixing [293](293-kafkajs-reports-records-it-never-sent.md).

**Cause:** KafkaJS 2.2.4 gives the connection that it takes for its first the id under which that one's address is listed. A seed's id can so land on a connection that sends records.

- With two requests for metadata at once, of which the one at a seed loses its connection, it labels another connection than the one whose address it compared. That was the case above.
- After a change of the roster, the former leader may be a seed. It [leaves itself out](316-kafkajs-stops-when-listeners-are-added.md) only on a connection that has carried records. If that is reset before the next refresh, or another listener is asked, a send in flight releases the wrong lock, and later ones fail with `KafkaJSLockTimeout`. This is from its code.

**The first case arises against Kafka too,** so it is a limit of KafkaJS. In [the runs](../results/clients-beside-kafka/kafkajs.txt) of [317](317-kafkajs-sendbatch-stored-twice.md) with frequent refreshes, of 32 producers:

| Brokers | Ever mislabelled a connection | 20 s after the last fault |
|---|---|---|
| Keel | 2 | All went on. In an earlier run two had no answer within 20 s |
| Kafka 4.4, one leader | 2 | All went on |
| Kafka 4.4, leaders as it chose | 19 | 16 failed their send, and one reported a send from which it had left topics out |

**The second case is Keel's own, and open:** at Kafka an address keeps its id. It has never been seen, and needs a reset at a change of the listeners.

**Not built:** listing no seed would prevent both. But it would strand each producer with one address in `brokers`, and Kafka's Java producer 2.0, at the death of that one broker, which is far more common.

**Test:** `KafkaJsFailoverTest.norIfItsConnectionWasResetMeanwhile` is expected to fail, for the second case. `aRequestWithoutItsRecordsIsNotAcknowledged` shows that the first loses nothing.

**Cost:** none, since nothing was changed.
