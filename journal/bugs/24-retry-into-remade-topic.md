# 24. A retry through a gateway stored a record again in a topic that was made again

**Showed:** an acknowledgment was lost, and the topic was deleted and made again. Python's, Node's and Kafka's producers then stored the record a second time, under another id.

**Found by:** the reviewer of the clients, for the first list.

**Cause:** only the gateway's own producer knew which topic an attempt had gone to, and a resend got a new one.

**Fix:** gRPC's `ProduceRequest` may quote the topic's id. The Python and Node producers do, and are told *unknown*, as Java's is. Kafka's requests cannot, so a vnode keeps a deleted topic's Kafka names until they expire,
and hands them to a new topic of that name. The resend is then acknowledged as what it is: a record that was stored before the deletion.
The topic's last seal adds the batches that were in flight, up to 100,000 pairs of a producer and a range.

**Test:** `IdempotentProduceTest.aBatchThatADeletedTopicStoredIsNotStoredAgainInItsNamesake`, `GrpcApiIT.aResendThatQuotesADeletedTopicIsNotStored`, and a test of each of the two clients.

**Cost:** a Python or Node producer describes its topic once. Two new fields in `keel.proto`, and a new item in a vnode's snapshot.
