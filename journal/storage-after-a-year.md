# Storage after a year

The merging of large files has since given way to [sorted runs](sorted-runs.md).

## The problem

A Tidewater broker takes 250 GB a day, in about 5,800 segment copies, and deletes nothing by default. A test that made as many files as that, but tiny, showed four costs that grew with age:

- Sorted files with long runs were never merged, so there were 58,000 for each terabyte.
- A read of a quiet segment stepped through every file of the segment's life.
- A deletion copied the list of files for each dead copy, and wrote a checkpoint for each dead file.
- Every copy was a set of objects in both catalogs, and was written in every checkpoint.

## What was built (2493efc7)

- **Files merge by age.** The newest 1,024 merge in tiers of 16, unless they retain a journal file. Older ones merge by size alone, up to 2 GiB, so their number follows from the bytes stored.
  Only neighbours merge, so retention still drops whole files. A Tidewater record is written to the journal, a sorted file and two merged files.
- **A copy remembers its gaps** (`AppendGaps`): where the broker took 1 GiB between two of its appends. A read searches only the files between two gaps.
- **Dead bytes are kept beside the file set**, with a queue of the files that a deletion has touched. Retired files wait for one checkpoint, a second later at most.
- **Complete and deleted copies move to catalog files**: sorted, immutable and merged by size. They were held in memory at first.

These were set aside without being built:

| Option | Why not |
|---|---|
| Merging without a largest size | The free space needed to rewrite a file, and the cost of deleting a little of it, would grow with age. |
| A Bloom filter for each file | Memory for each segment in each file, and a search that is still linear. |
| Index files over runs of sorted files | Logarithmic, but a third kind of file to merge, scrub and repair, for segments that are rare. |


## Catalog rows on disk

With the catalog files in memory, the storage engine's heap was 20 MiB at 40 days and 115 at 365. Reading rows on demand had been set aside, because fences and ends are answered within a
turn, so every caller would become asynchronous. That guess was wrong: few calls name an old segment.

- **A topic's segment numbers rise.** So its highest archived number shows, from memory, that a new segment has no row. Produces, replication and failovers read nothing.
- **A request that may name an old segment loads its row first**, on a read thread (`SegmentStore.load`). Every other call stays synchronous, and is right even if it has to read the row itself.
- **A read finds the row and the records in one visit to a read thread.** The first version took two, and `CrashTest` showed that it then answered about a later state than the call's.
- **A file is stored twice**, since memory can no longer repair it and no other broker has these rows. One damaged copy no longer quarantines the disk at a start.

A memory-mapped file was not built. It would block the loop on any page fault, and serve damaged bytes without a checksum.

## A whole broker

`keel-lab age` had measured the storage engine alone. It now also starts a real broker on the aged disk, as the leader of an aged vnode, and has retention expire half of that vnode's segments.
That showed control-loop turns of 1.3 s at 40 days and 3.8 s at 365 ([raw](results/age-before.txt), on a busy machine). Each expired segment queued a task for each replica, the proposals outran
the tasks, and every snapshot encoded them all. Now one task deletes a topic's copies below a number, and `ExpiryQueue` limits the proposals and the pending deletions.

The same run showed that a copy with 256 gaps copied them all at each further gap. They are now one array, changed in place.

## Numbers

`keel-lab age --days 1,40,120,365` at a0dc9cec, one run, on an idle 32-core machine ([raw](results/age.jsonl), [plot](results/aging.svg)). No record was refused, and no read was wrong.

| Days | Sorted files | Copies | Vnode's segments | Heap, MiB: broker, storage alone | Longest turn, ms: elapsed, CPU | Restart, s | Slowest cold read, ms | Open files | Deleting half, s: metadata, files |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 1,149 | 5,760 | 11,232 | 15, 8 | 30, 14 | 1.8 | 42 | 37 | 2, 11 |
| 40 | 6,024 | 230,400 | 449,280 | 28, 10 | 33, 31 | 3.1 | 43 | 37 | 3, 20 |
| 120 | 16,024 | 691,200 | 1,347,840 | 57, 11 | **70**, 28 | 5.4 | 91 | 38 | 8, 32 |
| 365 | 46,649 | 2,102,400 | 4,099,680 | 130, 13 | **95**, 28 | 8.2 | 109 | 38 | 16, 92 |

**The longest turn misses 50 ms at 120 and 365 days.** Its thread ran for at most 28 ms of it. That run lacked the collector's flags of `bin/jvm-flags.sh`, which the tool now uses. With them, one run at 365 days had a longest turn
of 31 ms, a restart of 3.7 s and a cold read of 54 ms ([raw](results/age-broker-flags.jsonl)). It was on another machine, with a load average of about 15, so it does not prove that the flags were the cause.
 On a machine with a load average of over 100, a run at 365 days had a turn of 360 ms, a restart of 11 s and a cold read of 417 ms.

The plotted run predates sorted runs. At 365 days the longest turn of the control and data loops took 95 ms in it, and 31 ms in a later run, against a target of 50.

## Limits

- **The heap is still linear in age.** A replica of a vnode holds [its pages](sealed-segment-pages.md#what-still-grows), about 110 MiB a year. The storage engine adds about 5 MiB a year, mostly its list of sorted files.
- **So is the restart**, which reads those pages from the journal and verifies every catalog file. The checkpoint lists every sorted file, and the journal's scrub lists the directory once a minute.
- **The data loop reads catalog blocks itself** in three cases: for the copies in a damaged region; for the first append to a segment that is older than an archived one of its topic; and for a row that has
  left the cache since it was loaded. A look-up reads one block of each file, and a year adds about eight files.
- A copy's 256 gaps take 8 KiB in each catalog, and are in every checkpoint. So 20,000 quiet copies beside a busy topic would take over 300 MiB. That was worked out, and not run.
- The tool's vnode names three disks and has no splits, so its pages are a little smaller than Tidewater's, and its expiry reads no records. The compaction thread blocks on the disk by design.
- The tool's number of files is worked out from the policy, which `AgingTest` checks at a small scale. Its files have small indexes, so real ones take longer to count and to delete.
  Their blocks were not in the page cache, but the directory, the checkpoint and the catalog files were.
- A segment that is never rolled, and has over 256 gaps, may have a few hundred files searched for one read after a year.
- A merge of retained journal files reads each once for every dense segment in it. It may not keep up with a firehose that never pauses and deletes nothing.

## A wrong guess

Deleting ten files a second, whatever their size, had seemed harmless. Once more files were merged, a test's space came back late. The pause now follows the file's size.
