# Overload

## The problem

The baseline stalled for up to 42 s when a broker was killed at peak. To see why, three brokers with 1 GiB of heap each were pinned to two cores,
with 500 topics, 1,000 feeds and 1,500 groups, and offered 300,000 events a second for 10 s between spells of 5,000. The machine was shared
and busy, and each figure is from one run.

| | Before | After |
|---|---|---|
| Links that brokers gave up | 40 | 0 |
| Terms beyond the first | 12 | 0 |
| Events stored in the 30 s from the start of the burst | 0.28 million | 2.99 million |
| Longest wait of an event | 62 s | 32 s |

A turn of the data loop took all that every client had sent, and so lasted longer than the 0.6 s that peers wait. They sealed its segments,
clients resent everything to the successors, and those turns grew longer still. On one core, the cluster stored nothing for 40 s after the
load had gone.

## What was built (c1ae8f3, 6ffe18b)

**A fair queue above the sockets.** Ceasing to read a busy socket was considered first. But a client's pings, heartbeats and commits share that socket,
and would have waited behind its records. Reading is cheap, so everything is read, and only batches wait. The allowance is counted in bytes and
not in time, so the simulator runs the same code.

**A window for each client and broker.** A refusal alone makes things worse if it is answered with a resend: in the simulator, with slow disks
and tiny storage, a producer sent ten times what was stored, with a look-up for every few refusals. Halving the window was not enough, since a refusal
takes all that is in flight; so one small batch now goes ahead after each, unless an earlier batch is stored meanwhile.

It has a price. A lone producer that hammers a slow disk keeps it a little busier: in `OverloadTest`'s setting it stored about 820 records a
second before, and 670 after. With storage that is overloaded by a single batch, it was more than twice as many.

**Links learn from wrong suspicions.** At first, one that was answered within 3 s of giving up doubled its patience for 20 s, and that is what the
real runs above had. But a broker that froze for 2 s, and lost power soon after, then held producers up for 2.3 s. Waiting for two mistakes in
a row (6fb3c67) mended that, but `OverloadTest`'s twentyfold load then passed with only one of five other seeds. So one mistake doubles it again, but
it lasts only while answers go on being slow, and ends 4 s after the last. That passed with all five.

**Streams that are behind take turns**, apart from those at the tail, so that neither a crowd that is catching up nor one that is stuck delays
the others. Shares that shrink with the number of connections do not bound their sum, as the first were given more. So there is also a hard limit,
at which the longest stuck are closed.

## A window that never settled

`OverloadTest`'s twentyfold load once fell to 88.7% over 5 s. That was taken for a harmless swing of the backlog, and the test was changed to 95% over 15 s. It was a fault. The window grew by half in each round trip
until a response took a second, so it overshot again and again. Brokers then refused batches, and their turns grew so long that live writers were failed over. Now it grows by a sixteenth once responses take 250 ms.
The test has both limits.

| Seeds 1 to 8, from 10 to 25 s after the load rises | Runs with refusals | With segments moved | Longest wait | Under 90% in the first 5 s |
|---|---|---|---|---|
| Growth by half | 7 | 4 | 8.7 s | 4 |
| **By a sixteenth beyond 250 ms** | 0 | 0 | 3.3 s | 1 |
| By a sixty-fourth | 1 | 1 | 3.3 s | 0 |

[The runs](results/window-growth.txt). No growth at all beyond 250 ms would leave a client on a long path with a window that only ever halves. Saturated brokers still deliver in waves, so 5 s of deliveries can be
a tenth or more from the mean. This was tried only on the simulator.

## Not built

A second connection from each client, for control. It would double the sockets, and each would have to find out for itself that a broker had frozen.
So on a slow line a commit still waits behind the frames already sent.

The simulator charges time by the task, whatever the task does. It shows the feedback between long turns and suspicion, but it cannot show that
reading a batch costs less than storing it. Only the real runs show that.

## The race for room

Two of the simulator's scenarios, those of seeds 517103 and 6806, have storage that one batch overloads, slow flushes, and one broker lost at a time.
There a sort can take 0.7 s, during which the store takes nothing, and a record needs room at its writer and then at a follower. Any change of timing gives those
seeds another run, so each scenario was held fixed while the seed varied. These are the runs in which a call missed the 2 s. The variants are drafts
on b9bae83 or 8faa825, and were not committed.

| | 517103 | 6806 |
|---|---|---|
| 19a36c9 | 26 of 600 | 68 of 600 |
| b9bae83 or 8faa825, unchanged | 29 of 600 | 34 of 600 |
| A producer's pause after a refusal is at most 128 ms; 64 ms | | 28 of 600; 12 of 400 |
| Batches wait for room at the broker, for 1 s, instead of being refused | | 19 of 400 |
| The same, and copies are never refused | | 29 of 400 |
| Batches and copies wait in one queue, for 1 s; for 3 s | 7 of 600 | 9 of 400; 17 of 600 |

None of those was kept, and seed 40086244 went on failing. Its frames show the cause. The producer was refused for 1.1 s, by the end with pauses of 0.3 s between
retries, while a producer that had just arrived got in twice. A split then moved its records to another writer, where one batch took 0.85 s to commit.
Room went to whichever retry came first, so backing off was punished.

**`AppendAdmission` now queues appends**, producers' and replicas' alike, and admits the whole queue when the store has room. That last part is what the drafts
above lacked: a sort costs several fsyncs however little it holds, so admitting one batch for each sort makes the wait grow with the queue. Each scenario held fixed, seeds 1 to 600:

| Runs that missed the 2 s | 40086244 | 517103 | 6806 |
|---|---|---|---|
| e470320 ([output](results/overload-scenarios-before.txt)) | 47 | 0 | 34 |
| e470320 with the queue ([output](results/overload-scenarios-after.txt)) | 1 | 0 | 0 |

Seed 517103 passed at e470320 with any of those seeds, so its column shows nothing. The one run that is left has another cause, and no produce is late in it: a commit
was refused as stale again and again for 2.1 s, while the group went through generations faster than slow fsyncs let the commit apply. Four runs before had a late commit too.

**A wrong guess.** The first queue held 32 MiB. A bulk producer was then never refused, which `OverloadTest` noticed: it only waited, and had no cause to narrow its window.
So large appends are refused once 1 MiB is queued, and bulk senders meet nearly the broker that the real runs above measured. The queue itself has been tried only on the simulator.
