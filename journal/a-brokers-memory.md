# A broker's memory

## The problem

A broker should stay within 512 MiB at the full counts, and be flat over an hour with retention on. It took 602 MiB, and nothing had run for an hour.

## Where it went

Three brokers with a quarter of `tidewater-one-machine`, on 8 cores, at 19a36c9; from `smaps` and native memory tracking, in MiB:

| Heap, of which 57 live | Write buffer | Freed by the compiler, and kept by the C library | The JVM's library and archive of classes | Code | The collector's tables, metaspace, stacks, Netty and the rest | In all |
|---|---|---|---|---|---|---|
| 262 | 53 | 36 | 27 | 26 | 102 | 506 |

## The soak

`keel-lab soak workloads/soak.json` keeps 400 topics for 30 s each, so that every range rolls each 15 s, with splits and a new member every second.
Over 46 minutes the live heap stayed at 28 to 37 MiB from the third, and each disk under 630 MiB. **The resident size was not**, for three reasons, each hidden behind the last:

| | Resident, of the two brokers that the run does not collect | Why the heap grew |
|---|---|---|
| 19a36c9 | 720 and 714 MiB after 10 minutes, rising by 30 a minute | G1 sizes it when marking ends, and counts dead old objects too. It was told to keep 60% free, and began to mark at over 40% full |
| Marking from 40%, and 45% kept free | 521 and 536 after 9, and rising | Young took all the free room. Survivors and large arrays then needed more, and young took that too |
| Young at most 55%, marking from 35% (0abf133) | 538 and 595 after 46, rising by steps | The journal's scrub made an array of 2 MiB four times a second. Each took 4 MiB of the 10% that was left over |
| One array for each pass (f6d2f4a), and 55% kept free (669f832) | **439 to 452 from the 6th minute to the 19th** | It stayed at 258 MiB through five markings |

Two whole runs followed, at 15,000 events a second. From the 6th minute on, all three brokers stayed within 425 to 457 MiB for an hour at the last of those commits or just after, on cores that other work shared,
and within 425 to 456 for 65 minutes at 7f32d00.

The old flags were chosen on runs of a minute or two. The C library now has two arenas and is trimmed every 5 s, and the write buffer lets go of pages that it has not needed for a minute (0f7bad5).
Those are freed only when the collector next marks the heap. A start after an overload may still need 224 MiB outside the heap, so that limit no longer follows the heap's.

## What it costs

- Young is about 140 MiB where it had been up to 230. A firehose of 300,000 a second was collected 90 times in place of 52, for 0.4 to 0.5 s in all in place of 0.3.
- With only 45% kept free, the stampede's 140 to 200 MiB of old objects sat in a heap of 330 to 380, which was marked without a break. Hence the 55%.
- A quarter of `tidewater-one-machine` with a kill now peaks at 455 MiB (at 45%; no marking ended in it). A quarter of the slice takes 407 to 433.
- **256 MiB was not tried.** The write buffer and all else outside the heap take about 180, and 57 are live, which would leave some 20 for the young generation.
- A broker that is overloaded takes more: 800 MiB on a firehose that it had fallen behind.
