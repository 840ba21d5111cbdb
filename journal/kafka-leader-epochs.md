# Leader epochs for Kafka's producers

**Problem.** A producer without idempotence has batches in flight at two listeners after a change of leader, and the later could be stored first ([bug 166](bugs/166-change-of-leader-reorders.md)).
Such a batch names no producer, so order costs refusals. The first fix refused records on a healthy cluster ([222](bugs/222-acks-0-producer-locks-others-out.md), [223](bugs/223-new-producer-refused-on-a-healthy-cluster.md)).
The aim now was Kafka's order, for no more lost records than Kafka loses.

**Design.** The topic's vnode numbers the leadership of each owner and client id (`LeaderEpoch`, `ListenerElections`).

- The first batch without idempotence begins the first epoch. No batch replaces a fit leader, so a straggler harms only itself.
- A connection is bound to the epoch of its first batch (`PlainStream`). A writer refuses a lower epoch than it has seen, and the vnode gives an ended epoch no new segment.
- A listener also asks the vnode once a second while batches come. The order does not rest on that, but without it a former leader stores those parts of a batch whose writers have not met its successor, and the retry repeats them.
- Metadata comes from the vnode, also in a list of all topics, which is how kafka-python begins. So a deleted topic is no longer shown.

**Results.** [`leader_changes.py`](results/clients-beside-kafka/leader_changes.py) runs twelve producers with one client id and no retries, at 100 records a second each: librdkafka and kafka-python, `acks` 0 and 1, begun before, during and after the fault.
The cells count the records that were not stored though the producer saw no error. Each is [one run](results/clients-beside-kafka/leader-changes.txt), on three brokers and a busy machine. No run stored a record twice or out of order.

| The leader is | Kafka 4.4 | No epochs, 9e5c7478 | Replaced when suspected | As built |
|---|---|---|---|---|
| stopped for 10 s | 28 | 67 | 64 | 3 |
| killed for 10 s | 28 | | | 6 |
| paused for 3 s | 0 | 0 | 578 | 0 |
| paused for 20 s | 6,047 | 0 | 3,598 | 3,548 |

All of Keel's are with `acks=0`. Kafka lost some with `acks=1` too. The last row is the price of the order: a deposed leader drops what lies in its sockets.

**Wrong guesses, and what each correction gained.**

- *A leader can be replaced as soon as gossip suspects it.* A pause that Kafka sits out then lost 578 records. So a silent leader gets Kafka's 9 s, and one whose sockets are closed gets none.
  That costs a producer with short timeouts its quick move from a frozen listener, unless it is idempotent. A leader that is cut off names a successor itself, whose first refused batch ends the wait.
  That helps only a producer that asks it: in `checks/clients`, changed to no idempotence, librdkafka's longest wait was 10.1 s at three cuts, and 0.6 s at three kills.
  So a listener that is cut off keeps a connection with `acks=0` for 8 s, in case the cut heals (`CutOffPatience`). Cuts were not run beside Kafka.
- *The losses at a stop came from the refusals.* The build without epochs had them too: a third of a second of records, which fits a JVM that exits with its sockets open. Ending the connections first took 64 to 3.
- *A former leader should close at once.* librdkafka with `acks=1` then failed the 1,814 records that got no answer. Answering for another second took that to 3.

**Not built.**

| Option | Why not |
|---|---|
| Give the leadership back when a broker returns, as Kafka does | In Kafka's runs that cost each running producer up to three records, on a healthy cluster. Staying costs balance: after a rolling restart the last broker leads none of these producers, until a name is unused for a day. KafkaJS does go back, since it needs [one leader for all topics](bugs/274-kafkajs-resend-under-new-numbers.md) |
| A table of 64 slots for each topic | Unrelated client ids would share a leader, and a KafkaJS producer would depose the others'. A producer's name already has a rising floor, a budget, an expiry and a place in snapshots, so the epoch is such a floor, and no stored format changed |
| Replace a silent leader sooner for a producer that asks again and again | A new producer that cannot connect looks like an old one that has given up |
| Refuse only keys that a later epoch has written | It would save most of the last row, but writers and seals would have to keep sets of keys |

**What remains.** A connection's first batch is bound when it is read. If it is held up while its listener loses the leadership and regains it, it is stored late. Kafka's produce requests carry no epoch either.
