# 279. After a long outage an idempotent Sarama producer can still hang

**Showed:** with Sarama 1.22.1, after two of three real brokers had been down for 25 s. Nothing was lost or stored twice.

- With eight senders on one `SyncProducer`, six of six stopped.
- Five of five `AsyncProducer`s with a `Retry.Max` of 5, 10 or 100 got `UNKNOWN_SERVER_ERROR`, and then no result for over two minutes. That was one run. With the default of 3, seven of seven went on after a minute.

**Found by:** a developer, while fixing [264](264-sarama-after-an-outage.md), and a tester of that fix.

**Cause:** Sarama leaves a gap in its numbers, and the fix of 264 fails its batches for a minute before it takes the gap. That needs a producer that goes on sending, and this one can hang when a batch fails.
When it gives a batch up, it reports only the first record as failed, so the `SyncProducer`'s other senders wait for ever.
With five retries or more a batch gets the final error of `LastingGaps`. Sarama then reports one of its own internal markers as failed, and seems to wait for it for ever. That last step is inferred.

**Open:** no fix was built. The first batch beyond the gap would have to succeed within its retries, by default 0.3 s. But its request looks like that of a producer whose earlier batches are still on their way through the last leader.

| Design | Outcome |
|---|---|
| Take the gap at once | Fails the batches that any other producer has in flight at a change of leader, on a healthy cluster. |
| Never give the final error | May spare the `AsyncProducer`, but not the `SyncProducer`. Other producers need that error to begin a new epoch [after a restore](131-kafka-producer-after-a-restore.md). |
| Hold the request while the gap may fill, and take the gap before Sarama's timeout of 30 s | The likeliest. It must not hold up a resend that fills the gap from behind it on the same connection, and it would fail a KafkaJS batch that waits out its 30 s at a frozen listener. |

**Test:** `RecutResendTest.itsFirstBatchAfterAnOutageIsStoredWithinItsRetries`, which is expected to fail. It shows the failed batch, and not Sarama's hang. Its control has no gap.

**Cost:** none, since no fix is in the code. A new producer can send at once.
