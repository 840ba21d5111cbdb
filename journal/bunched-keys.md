# Bunched keys

**Problem.** With 200 handlers of 50 ms, a subscription fell from about 4,000 records a second to 39 when each key's records came in runs of 50.
`PrefetchWindow` shrank whenever a record had queued for a second, and the 21st of a run always has. `KeyBacklog` also stopped all polling while any key had 4 s of work.

Both existed so that a rebalance, which waited for all that was fetched, would be quick. But 200 busy handlers need 200 runs in hand, and a run of 1,000 takes 50 s.

## Options

| Option | Result |
|---|---|
| Look further ahead while there are fewer keys than handlers, and nothing else | All handlers are busy. But in `BunchedKeysTest` a rebalance waits for the runs, a crash after 40 s repeats 7,900 of 8,000 records, and members that stop repeat up to 5,401 of 30,000 |
| The same, but only up to 4 s for a key | Not built: it fails again from runs of 81 |
| **Look ahead, commit each key by itself, and give queues back** | Chosen. The same tests repeat nothing, and under 6 s of work after the crash |

A cursor is a position for each key hash, so it can already say "everything, but this key only so far". `KeywiseCommits` lowers the newest cursor at each key that has a queue. It does so every 5 s, at a stop, and in a rebalance,
and but for a stop only once a delivery has been open for 5 s, or 1 s in a rebalance. So a subscription that keeps up commits as before.

In a rebalance, the revoked keys' unbegun records go back to the consumer, and out of every open delivery's cursor. Without that last step the test's sweep loses up to a quarter of its records.
They go back only after such a commit has been accepted, since a member that could not commit them could never release its keys.

## On real brokers

Three brokers of `keel dev` and the client shared a busy 32-core machine. A topic of two ranges had 300,000 records of 100 B, record `i` with the key `i / run % 1000`. The limit is 4,000 a second.
After 14 s a second member joined, and "rebalance" is the time to its first record. Each row ran once ([raw](results/bunched-keys.txt)). No record was handled twice.

| Run | Records a second, 9e5c7478 | Now | Busy handlers, 9e5c7478 | Now | Rebalance, 9e5c7478 | Now | Heap now |
|---|---|---|---|---|---|---|---|
| 1 | 3,655 | 3,959 | 183 | 199 | 0.30 s | 0.28 s | 4 MiB |
| 20 | 3,956 | 3,980 | 199 | 199 | 0.06 s | 0.26 s | 6 MiB |
| 50 | 39 | 3,970 | 2 | 199 | 1.15 s | 0.25 s | 7 MiB |
| 100 | 30 | 3,974 | 1.5 | 199 | 0.08 s | 0.19 s | 9 MiB |
| 1,000 | 20 | 3,966 | 1 | 199 | 0.08 s | 0.26 s | 49 MiB |

A rebalance takes two ticks of the subscription. With a tick of 250 ms it took 0.4 to 0.9 s, so the tick is 100 ms. Where the old build took under 0.1 s, it had probably fetched nothing of the range that moved.

## What the first version missed

- It looked for a key for every handler, but committed at most 2,048 keys by themselves. With 3,000 handlers a rebalance so waited for the runs. It now commits up to 4,096, and stops looking one poll short of that.
- A stop began records for 4 s of its 5, and now there are always some to begin. Handlers of 2.9 s were cut off in two stops of three. It now begins none that would end after 4 s, judging by the last one.

## Limits

- Runs that do not fit in 64 MiB leave handlers idle. A topic with fewer keys than handlers fills that memory for nothing, so the budget is the client's, and no subscription takes more than it leaves free.
- Each key with a queue takes two steps of the committed cursor: 32 bytes of [the vnode's budget](bugs/69-fine-cursors.md), until the runs end. A cursor has at most 16,384 steps in a topic. A member that is refused falls back on the first option, so its rebalance can wait far longer than at 9e5c7478.
- Meanwhile the cursor's text is kilobytes long, and the group's lag may be an estimate.
- The history checker knows only whole deliveries, so `simulate` covers the looking ahead, and not these commits.
