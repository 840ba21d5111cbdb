# Batching on each kind of connection

## The problem

A busy loop [rests between turns](second-tuning.md), so that frames share a waking and a system call. That had been timed only for all loops at once. But a record
crosses three kinds of connection, and each rest on its way is a wait, so it might pay on one kind and not on another. Acknowledgments are a third of
a broker's writes and delay no delivery, so they might be held for much longer.

## The rivals

They are switches in 33e2b4c. `tidewater-peak-failover.json`, seeds 3, 4 and 5, the five in turn on 32 Intel Xeon cores, with builds beside them at the lowest priority.
The waits are of the 14 s before the kill, and the stall is the kill's. All fifteen runs were correct.

| | As it is | Clients send at once | Brokers serve clients at once | Brokers replicate at once | Acknowledgments wait 15 ms |
|---|---|---|---|---|---|
| `stall_max_ms` | 437, 405, 325 | 480, 405, 387 | 406, 386, 254 | 436, 334, 424 | 395, 322, 361 |
| `steady_p50_ms` | 10.7, 9.4, 9.6 | 16.1, 14.9, 12.9 | 11.0, 9.2, 7.5 | 7.0, 5.8, 7.3 | 9.4, 8.7, 10.9 |
| `steady_p99_ms` | 22.3, 17.8, 19.1 | 32.1, 32.2, 34.3 | 26.3, 18.2, 14.7 | 29.8, 17.4, 28.7 | 20.1, 21.2, 22.3 |
| `ack_p99_ms` | 22.0, 17.4, 18.9 | 32.0, 32.0, 34.1 | 25.7, 18.0, 14.4 | 29.2, 17.0, 28.7 | 34.1, 34.9, 35.9 |
| `events_per_core_s` | 16,600, 16,963, 16,629 | 16,072, 15,659, 15,781 | 16,301, 16,878, 17,932 | 14,424, 15,890, 14,146 | 16,744, 18,081, 15,639 |

- **Clients go on resting.** Sending at once is slower in every seed, even at the median: each write must then wake a client's thread, at the broker's cost.
- **Data loops go on resting.** Not to rest takes 2 to 4 ms off the median, but costs 6 to 15% more, in flushes and wakings, and the p99 was worse in two seeds.
- **I/O threads cannot be told apart here**, since at this rate an I/O thread has work for most of each millisecond anyway. They keep the rule of the other loops. The
  full counts, where they are nearly idle and it should matter, were not run without it.
- **Acknowledgments are not held.** By arithmetic that should have saved 5%. It did not show above the noise, and their p99 nearly doubled.

A producer's own batches have [a file of their own](small-batches-of-a-firehose.md).
