# 17. One topic's outage made librdkafka store its healthy topics' records up to four times

**Showed:** with two of five brokers down for longer than `message.timeout.ms`, records of topics that stayed available were stored again in each new epoch.

**Found by:** the reviewer of the clients, for the first list.

**Cause:** after a failed batch the connection closed without the responses of later requests, which had been stored. The producer numbered those records afresh.

**Fix:** a connection answers every request that it has begun. An outage no longer closes it: the batches of a failing partition are refused at once, while the listener asks in the background whether it is back.
No batch is begun while an earlier one is still waiting to begin.

At first a tenth of the healthy topics' records still timed out. A producer has five requests in flight for all its topics, and each topic that was down held them up for 8 s, one after another.
Now a batch waits only 2 s for its writers, unless the last look-up failed or was slow. The waits still add up, so many topics that fail together can outlast a short delivery timeout.

**Test:** `KafkaListenerIT.aBatchThatIsStoredIsAnsweredThoughAnEarlierOneFailed`, and `IdempotentProduceTest.noPartOfABatchIsStoredTwiceThoughOneOfItsRangesIsDown` for the refusal at once,
and `aTopicThatIsDownHoldsUpItsConnectionOnlyBriefly`.

**Cost:** that of [18](18-partial-batches-stored-again.md). A failover of over 2 s costs a Kafka producer retries.
