# The Kafka listener

**Problem.** Feeds that speak Kafka should move by a change of address, and an idempotent producer's resend must be stored once, whichever broker's listener gets it.

Since [bug 3](bugs/03-kafka-gap-loses-records.md) the topic's vnode checks for gaps, and since [bug 54](bugs/54-epochs-use-up-names.md) a name has no epoch. Since [bug 102](bugs/102-batch-in-flight-stored-again.md) it also notes each batch before it is stored. The speeds below are from before those.
Producers without idempotence now have [leader epochs](kafka-leader-epochs.md), and since [bug 390](bugs/390-one-kafka-record-fails-others.md) a refusal leaves their connection open.

**No state of its own.** A Kafka producer id and epoch become the name of a Keel producer, and Kafka's sequence numbers become its numbers. The writers then deduplicate as for any named producer.
Producer ids are random, so nothing allocates them. Kafka's numbers wrap at 2^31, after which every record would pass for a duplicate, so the listener refuses that batch with the error that starts a new epoch.

**The leader was always node 0,** until [bug 125](bugs/125-node-0-flips.md). A writer sees only its own range's records, so it cannot detect a gap in a producer's numbers, and it drops whatever lies below the highest.
A later batch must therefore never overtake an earlier one. Within a connection the listener checks the numbers, and closes after any failure. Across connections it relies on the client
resending from its first unacknowledged batch. With a node id for each broker that would not hold: after a change of leader, the Java producer sends new batches to the new leader
while old ones are in flight. So every listener says that node 0 leads, and that it is node 0 itself. The client keeps one connection to a node, and fails its batches in order before it opens another.
The other way, a durable last sequence number for each producer and topic, would cost a Raft entry for each batch.

A first version also listed the listener among the seeds. librdkafka then renumbered that one address on every refresh, and `kcat` was left without a leader.
In `KafkaFailoverIT` it came back to an old connection with later numbers, and took the refusal for fatal. So addresses are listed once, and a gap gets an error that clients retry.

**One partition, by default.** More would each take a name in every range, and make batches smaller, and Keel spreads the keys anyway.

**Few seeds.** A producer needs somewhere to ask when its listener fails. Listing all 400 brokers would put them in every metadata response, and librdkafka starts a thread for each.

**Saying "not supported".** Authorization errors stopped the clients, but sent people to check their rights. `UNSUPPORTED_VERSION` does as well, with three exceptions that trials showed.
Java's consumer retries it for `ListOffsets`, so that request is not listed. It fetches 10,000 times a second if the error is on the whole `Fetch`, so it is on the partitions.
librdkafka retried `UNSUPPORTED_VERSION` and `INVALID_TRANSACTION_TIMEOUT` for a transaction's coordinator without a word, so it is still denied, and then shows Keel's reason.

**Bad input must not exhaust the heap**, since the broker would exit. Kafka's classes parse the messages, but `BoundedRequestReader` counts their fields,
and `BoundedDecompression` and `BatchDecoder` check each claimed size before anything is allocated.

**Speed.** One idempotent Java producer sent 256 B records to a dev cluster at fb03f22a, on a machine that was busy with other work, so the figures are only indicative.
In the last 4 s of 16, two runs with `batch.size=262144` reached 328,000 and 459,000 records a second. Four runs with the default of 16 KiB reached 17,000 to 62,000, short of the goal of 100,000.
A producer has five batches in flight for its one partition, so small batches are bound by the time of an acknowledgment.
[The program](results/kafka-listener/OneProducer.java) and [its output](results/kafka-listener/one-producer.txt) are kept.

On an idle machine the default gave [61,000 to 69,000](results/client-throughput.txt): five requests of 59 records for each round trip of 4.2 to 4.7 ms. The goal needs a round trip under 3 ms, or more in flight.

- **A shorter round trip.** The topic splits into 12 ranges, so each batch becomes a dozen requests, and the loops on its way are busy enough to [linger](batching-on-each-connection.md).
  I guessed that the gateway's client lingered most, since it counts each record as a frame. Without its linger nothing changed. With no linger anywhere, [one run](results/kafka-listener/without-linger.txt)
  on a busy machine went from about 57,000 to 81,000-100,000. That would cost every workload CPU, and a network between zones would use up the gain.
- **More in flight.** A request holds a batch for each partition, so 16 partitions gave 292,000 to 346,000 with the producer unchanged (767a0c98). All are led by node 0, so the argument above stands,
  and each is a named producer of its own, since Kafka numbers each partition's records apart.

`--kafka-partitions` is not the default, because producers spread records without a key over the partitions, and the listener cannot restore their order. On a topic with several partitions it refuses them.
I also rejected showing `minRanges` partitions: altering that setting would move keys between partitions while their records were in flight. So with no setting changed on either side, the goal is still missed.
