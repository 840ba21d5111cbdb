# 279. After a long outage an idempotent Sarama producer could still hang

**Showed:** with Sarama 1.22.1, after two of three real brokers had been down for 25 s. Nothing was lost or stored twice.

- With eight senders on one `SyncProducer`, six of six stopped.
- Five of five `AsyncProducer`s with a `Retry.Max` of 5, 10 or 100 got `UNKNOWN_SERVER_ERROR`, and then no result for over two minutes. With the default of 3, seven of seven went on after a minute.

**Found by:** a developer, while fixing [264](264-sarama-after-an-outage.md), and a tester of that fix.

**Cause:** Sarama leaves a gap in its numbers, and the fix of 264 refused its batches for a minute before it took the gap. Sarama resends a batch that got a retriable error apart from its other records, which may overtake it.
When it gives that batch up, it reports only the first record as failed, so the other senders wait for ever. It can also lose one of its own markers on that path, and wait for that.

**Fix:** after a closed connection Sarama resends everything in order, and reports each record. So the listener closes the connection in place of a retriable error (`OldSarama`).
The producer then has one batch in flight, and a gap can only be records that it has given up. Its claim skips the gap at once, as that of a new epoch does. A batch from the gap would fail as *unknown*.

Sarama is recognized by Produce version 3 with a leader epoch of 0, in a producer's first epoch. Other producers still have to fill their gaps.

**Test:** `OldSaramaTest`. `itsFirstBatchAfterAnOutageIsStoredAtOnce` replaces a test whose requests bore no sign of Sarama, and which allowed retries.

**Cost:** Sarama reports a record that has used up its retries with the closed connection's error, and not with Keel's. A close also costs the waiting records of its other topics a retry.
If one topic of a request is stored and another fails, the connection stays, and the second fails as *unknown* with no retry. After a restore of all brokers Sarama gets no error that would show the lost records.
Later releases of Sarama, which begin a new epoch after a failure, were not run.
Nor was a custom encoder that fails: by Sarama's code that leaves a gap inside a batch, so a resend that is cut anew has other numbers, as before this fix.
