# A run is recorded first, and judged afterwards

## The problem

Every figure that the project quotes comes from one checker, so it must not be possible to fool it.
It must also cope with hundreds of millions of deliveries, seen by several processes on several
hosts. Checking while the run goes on cannot do that: a key's feeds, readers and auditor live in
different processes, the log's true order is known only after the audit, and the checker's CPU and
garbage would become part of the waits that it measures. That option was not built.

## What was built

- **Generators only write rows.** Every promise is about one key, so a row goes to a bucket by a hash
  of its topic and key. The judge takes a bucket at a time on each core. Buckets in memory share a
  third of the heap, and one with a hot key is taken a few subscriptions at a time. Commits speak for
  many keys, so they alone are all in memory.
- **The judge walks the schedule itself.** Pairs, intended times and windows come from there. An event
  that was never sent therefore waits for ever, and nothing in a trace can shorten the list.
- **It refuses rather than guesses.** A trace that is cut short or of another seed gives no scores,
  and nor does one in which an event was offered early or answered twice.
- **Percentiles err upwards**, by less than 1%. Maxima are exact.

## Where a check could raise a false alarm

- *Delivered after a commit that covered it* is not always a replay. A frozen member hands over what
  it had buffered long after its successor committed the same records. So the order of two owners is
  taken from their generations, not from the clock, and the stale one is caught only if its own commit
  succeeds too.
- *A jump in a member's reading* is not always a skip, since it may lose a key and regain it. It is
  one unless every record before the jump was covered by a commit that had begun and was not refused.
- *One feed's order* binds only acknowledged events. One of unknown outcome may land at any time.
- *An event of the warm-up that never reaches a group* counts as `undelivered`, though it makes no
  pair. It was a violation at first, but mere overload can cause it, and a violation ends a capacity
  search.

The judge does not check that stale fetches are refused, because Kafka does not promise that. Nor can
it see that a commit was forgotten, unless that group later changes hands.

## Measured

Made-up traces of a perfect system, a 2 GiB heap, and 32 cores that were busy with other work (load
about 15), so the times are rough. One run each, on the first commit of the judge unless stated.

| Trace | Rows | On disk | Judged in |
|---|---|---|---|
| `tidewater-slice` | 53 million | 895 MiB | 8.3 s |
| The same at 9.6 times the rate: 100 million events | 504 million | 8.6 GiB | 72 s |
| One key with 4 million events and six readers | 32 million | 535 MiB | 74 s |
| The same, with no more passes than readers | | | 19 s |

The first guess for a hot key was a pass for each million deliveries. One reader's deliveries cannot be
divided, so most of those 25 passes read everything and judged nothing.

Four threads recorded 5.6 million rows a second, at 18 bytes a row.

## The first catch

With heavy churn and a paused coordinator, the judge accused Kafka of replaying 32 records behind a
frozen member's commit. Two more runs, with every commit logged, had no breach, but one showed a likely
cause in the lab's own Kafka member: once the newest commit had ended, an older one that had failed
passed for the newest and was sent again, which can move a group backwards. That is fixed and has a
test. The trace of the first run was gone by then, so that this was its cause is inferred.
