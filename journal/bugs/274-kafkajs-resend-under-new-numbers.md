# 274. An idempotent KafkaJS send was stored twice when it was resent under the next numbers

**Showed:** on real brokers. One was paused for 70 s, and the producers refreshed their metadata meanwhile. Six of twenty with several senders had an acknowledged send stored twice, and none of four with one sender.
With all defaults, and a pause of 45 s over the five-minute refresh, one of twenty did. With no refresh none of 24 did.

**Found by:** a tester of the fixes of the Kafka listener.

**Cause:** KafkaJS 2.2 has a counter for each partition, but locks it for each node id. It numbers each attempt afresh, and takes the numbers back when one fails.

1. `a` goes to listener A under 191, and is stored. A freezes before it answers. After 30 s KafkaJS takes 191 back.
2. Another sender takes 191, for a request that lies unread at A.
3. The retry of `a` goes to the new leader B under 192, which is the next number, and is stored.

No broker can tell that resend from an equal record that is new. But step 3 overtakes step 2 only because B has another node id than A.

**Fix:** a client that asks for metadata in version 6, as KafkaJS does, is shown one leader for all its topics, under an id that never changes (`ListenerDirectory.listingWithOneLeaderFor`). A failover changes only the address.
So KafkaJS has one request in flight, and its counter is always the number after its last acknowledged batch. No batch is dropped or failed for its contents.

KafkaJS relabels its first connection with whatever id that address is listed under. If a former leader were listed as a seed, a send in flight would release the wrong lock, and all later ones would fail.
So such a client is told of [seeds](324-java-2-0-stranded-by-a-dead-seed.md) among the listeners that it would choose last, and those never lead it.

**Test:** `KafkaJsFailoverTest.aResendAtTheNextLeaderIsStoredOnce`, and `itsSeedsNeverLeadThoughAllOthersFail`. The first replaces a test that sent step 3 whatever the metadata said.

**Cost:** for all clients of that version, with or without idempotence, which include Kafka's Java producer 2.0.

- Producers with one client id share one listener, whatever their topics. An idempotent KafkaJS producer has one request in flight, where it had one for each listener, so a topic that is down holds up its others.
- Sends that are waiting for a frozen listener hold up those for the next leader, until they time out. KafkaJS fails a send that has waited 65 s for the lock.
- The cluster needs a live listener that is not a seed. With fewer than three there is no seed, and KafkaJS falls back on its own list of `brokers`. `--kafka-seeds` does not apply.
- A change of the roster can make a client's leader its seed between two refreshes, as when one listener becomes three. That caused [316](316-kafkajs-stops-when-listeners-are-added.md).
