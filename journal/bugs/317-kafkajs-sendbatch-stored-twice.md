# 317. After a reset connection, an idempotent KafkaJS `sendBatch` can be stored twice

**Showed:** on real brokers, with producers that sent to four topics from eight senders, while their connections were reset every 4 s. In each of two runs, one producer of 16 or 18 had two or three acknowledged sends stored twice. With one topic in a send, or no resets, none did.

**Found by:** a tester of the fix of [293](293-kafkajs-reports-records-it-never-sent.md).

**Cause:** a fault of KafkaJS 2.2.4. A trace shows one attempt going out twice, under consecutive numbers. By its code, a send looks up the leader once for each topic, and makes a request for each *object* that it gets.
If another send's closed connection has KafkaJS replace that object meanwhile, there are two with one node id, and each is sent all the topics. This needs only two topics with one leader.

**Kafka stores it twice too.** [One program](../results/clients-beside-kafka/kafkajs.js) ran 32 such producers for 90 s against each, on three brokers. It counts the sends for which KafkaJS returned several acknowledgments for one topic.
These are [single runs](../results/clients-beside-kafka/kafkajs.txt), for the first of the four topics.

| Connections end | Brokers | Acknowledged | Sent and stored several times | Surplus copies, of any cause | Acknowledged and missing |
|---|---|---|---|---|---|
| at 3% of the requests | Keel | 50,397 | 2 | 2 | 0 |
| | Kafka 4.4, one leader | 115,814 | 10 | 14 | 4 |
| | Kafka 4.4, leaders as it chose | 56,641 | 667 | 715 | 27 |
| every 4 s | Keel | 30,299 | 0 | 0 | 0 |
| | Kafka 4.4, one leader | 209,024 | 0 | 427 | 427 |
| | Kafka 4.4, leaders as it chose | 113,861 | 1,132 | 1,413 | 170 |

**So it is a limit of KafkaJS,** and no fix in the broker is right.

- The two requests are those of two equal sends, one before the reset and one after. KafkaJS stamps records as it encodes a request, so their times tell nothing. Dropping the second would lose an acknowledged record of such a producer, and refusing it would fail a valid send.
- The object is replaced whenever a connection closes, which a broker cannot prevent.
- A node id for each topic would keep one topic from going out twice with another. But KafkaJS's retries to several leaders lose and repeat records (293), which is worse.

A `send`, which has one topic, looks the leader up once. So does a `sendBatch` to one topic.

**Test:** `KafkaJsSendBatchTest.twoEqualSendsAroundAResetAreBothStored` makes these requests.

**Cost:** none, since nothing was changed.
