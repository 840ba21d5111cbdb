# 274. An idempotent KafkaJS send is stored twice when it is resent under the next numbers

**Showed:** on real brokers. One was paused for 70 s, and the producers refreshed their metadata meanwhile. Six of twenty with several senders had an acknowledged send stored twice, and none of four with one sender.
With all defaults, and a pause of 45 s over the five-minute refresh, one of twenty did. With no refresh none of 24 did.

**Found by:** a tester of the fixes of the Kafka listener.

**Cause:** KafkaJS has a counter for each partition, but locks it for each broker. It numbers each attempt afresh, and takes the numbers back when one fails.

1. `a` goes to listener A under 191, and is stored. A freezes before it answers. After 30 s KafkaJS takes 191 back.
2. Another sender takes 191, for a request that lies unread at A.
3. The retry of `a` goes to the new leader B under 192, which is the next number, and is stored.

**Open: no broker can tell that resend from a new batch.** Take a correct producer that sends `a` to A under 191, learns of B, and sends an equal record there under 192, as one that repeats a reading does.
The brokers read the same requests at the same times: KafkaJS renews a resend's timestamps, the request of step 2 is not read, and no request says which answers have arrived. So both get the same treatment:

| The batch under 192 is | KafkaJS | The correct producer |
|---|---|---|
| stored, as now | stored twice | right |
| acknowledged, and not stored | right | loses an acknowledged record |
| failed as *unknown* | stored once, and reported as failed | has a record fail on a healthy cluster |

The last was not built, and is what is left to try: fail a batch whose contents equal a note of *another* listener under other numbers. It trades the duplicate for failed sends of any producer that repeats itself across a change of leader.
A KafkaJS producer whose batches are all equal would fail for good, since no new note would displace the old, and any bound on the refusals [lets the duplicate in again](231-given-up-batch-stored-twice.md).
Applying it only to KafkaJS needs a sign of that library, and the client id is the application's to choose.

**Test:** `ReusedNumbersTest.aResendUnderTheNextNumberIsStoredOnce`, which is expected to fail. `anEqualBatchAfterAChangeOfLeaderIsStoredToo` sends the same requests for the correct producer, and passes.

**Cost:** none, since no fix is in the code. A producer that awaits each send before the next skips step 2, and resends under 191.
