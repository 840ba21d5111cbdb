# 327. KafkaJS can mislabel its connection to the leader, and then fails every send

**Showed:** on real brokers, over kills and short pauses, with frequent refreshes of the metadata and 3% of the requests' connections closed. One producer of 33 failed its sends with `INVALID_REQUEST` until it was replaced. It lost no record.

**Found by:** a developer, while fixing [293](293-kafkajs-reports-records-it-never-sent.md).

**Cause:** KafkaJS 2.2.4 gives the connection that it takes for its first the id under which that one's address is listed. A seed's id can so land on a connection that sends records.

- With two requests for metadata at once, of which the one at a seed loses its connection, it labels another connection than the one whose address it compared. That was the case above.
- After a change of the roster, the former leader may be a seed. It [leaves itself out](316-kafkajs-stops-when-listeners-are-added.md) only on a connection that has carried records. If that is reset before the next refresh, or another listener is asked, a send in flight releases the wrong lock, and later ones fail with `KafkaJSLockTimeout`. This is from its code.

**Open:** listing no seed would prevent both. But it would strand each producer with one address in `brokers`, and Kafka's Java producer 2.0, at the death of that one broker, which is far more common. It was not built.

**Test:** `KafkaJsFailoverTest.norIfItsConnectionWasResetMeanwhile` is expected to fail, and shows the second case. The first lies wholly within KafkaJS, and has no test.

**Cost:** none, since nothing was changed.
