# 166. A change of leader reorders a Kafka producer without idempotence, though nothing is retried

**Showed:** on the simulator. A batch is on its way through a slow listener, the next goes through another, and both are acknowledged, in the wrong order. Nothing is lost or stored twice, and idempotent producers are safe.

**Found by:** a reviewer of the fixes of the Kafka listener.

**Cause:** since [125](125-node-0-flips.md) a leader changes when a broker returns or is suspected, while the old connection lives on. Kafka's old leader would refuse the batch, which keeps the order of a producer that does not retry. Any of Keel's listeners took it.

**A first fix** was built, and undone. The listeners took a name from each other, one for each topic and client id, whose floor fenced the last holder at the writers. A batch may lie unread in a socket meanwhile, so the taker also refused the connections that it had by then.
That kept the order, on the simulator and over nine pauses of real brokers. But on a healthy cluster it [locked producers out and dropped records](222-acks-0-producer-locks-others-out.md), and [failed a new producer's first record](223-new-producer-refused-on-a-healthy-cluster.md), which is worse.

**No fix can spare a healthy cluster.** Such a batch has no producer's id or number, the application may choose its timestamps, and unrelated producers share their library's default client id. Suppose that listener A has been named as leader, and later B. Compare two runs:

1. A producer sends `a1` to A, where it is delayed on the way. It learns of B, and has `a2` stored there. Then `a1` arrives.
2. All is healthy again. One producer has `a2` stored through B. Another, whose metadata still names A, as it may for five minutes, then sends `a1`.

The brokers get the same bytes at the same times. In the first run `a1` must not be stored, so in the second it is not either: it fails if its producer does not retry, and with `acks=0` it is lost unnoticed.
Nor can B make `a2` wait for a batch that no broker has seen. So each design gives up something else:

| Design | Outcome |
|---|---|
| The vnode elects a leader, as Kafka's controller does, and other listeners refuse | Keeps the order, and fails or loses the second run's record, as Kafka does. That is the harm of 222 and 223 again, once for each producer and change. Metadata needs the vnode too. |
| B waits until A has stored all that it has read, or fences A if it is silent | Spares the second run, and so misses the first. It would cover a frozen listener, by dropping records that were stored before. Not built. |
| A stores `a1`, and does not acknowledge it | The order is still wrong, and a producer that retries, as librdkafka does by default, stores it twice. |
| One node id, whose address changes, as before 125 | librdkafka drops its connection at each change. The batch that it gives up is still stored late, and again if it retries. |

All but the first leave the bug, and the first trades a record out of order for a lost one.

**Fix:** the first design, as [leader epochs](../kafka-leader-epochs.md). A refused record was never confirmed. A leader stays until it fails, so the second run needs a producer that slept through that failure.

**Test:** `PlainProduceTest`, and `FormerLeaderIT` on real brokers.

**Cost:** as in Kafka, what was sent with `acks=0` to a leader that has been replaced is lost, and a frozen leader is replaced only after about 10 s. Each client id takes one of the topic's names, and a busy connection asks the vnode once a second.
