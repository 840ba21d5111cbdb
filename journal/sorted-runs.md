# Sorted files grow by runs

## The problem

To [bound the number of files](storage-after-a-year.md), every record was copied twice after its sort: into a file of 512 MiB, and later into one of 2 GiB. That made four writes in a record's life,
and `tidewater-slice` wrote 34% more than at e470320. The copies did little for reads: a Tidewater broker has about 240 segments, so one sort already gives each of them some 100 kB.

## What was built

- **Each sort appends a run to the newest file**, as BookKeeper's write cache is flushed to an entry log. The file reaches its final size with nothing copied.
- **A full file's runs are merged in place.** One index over all their blocks is appended, so the checkpoint has one entry for the file, and a search reads one index.
  Blocks shorter than 4 KiB are copied and joined, so a quiet segment costs one read for each file, and not one for each sort.
- **If the short blocks are over a quarter of the file, all of it is copied**, since their old places would waste that space for life.
- **A journal group is padded to the end of its page.** The device writes whole pages, and used to write a shared page twice. Small groups are not padded, nor those of a file that may be retained.

A run begins on a new page, so an append rewrites nothing that a checkpoint names. After a crash, the next append truncates the runs that no checkpoint names.

These were set aside without being built:

| Option | Why not |
|---|---|
| Retain every journal file, and index each small batch | One write, but a read of the device for each record of history. And no journal file is reused, so each is filled with zeros or grows at every fsync. |
| Keep the runs' own indexes for life | A search for a quiet segment would step through 64 times as many indexes. |
| Sort a larger write buffer | A sort of 2 GiB needs that much memory, and a recovery as long. |

## Limits

- The blocks of a merged index lie apart, so the scrub and a rewrite read them one by one, where they used to read 256 KiB at a time. That was not timed.
- Readers use the page cache while the sorter appends with direct I/O. That relies on the kernel dropping cached pages at such a write, as Linux does. A stale page would fail its checksum.
- A broker that stores under about 2 MB a second fills 64 runs well short of 2 GiB, and its files are copied once more when they are old.

## How it is tested

`SortedRunTest`, and the counters `file_of_several_runs` and `file_merged_in_place` of `simulate`. Five tests had assumed the old design:

- `OverloadTest.disksThatCannotKeepUp...` was no longer refused with one of its seeds, and was replaced as described below.
- Two of `DamageTest` needed a merge, and a file to themselves. They write more before the same faults and assertions.
- `AgingTest` asks that ten sorts share a file, where it asked for a merge. `CompressedBlockTest` counts only sorted files, and no longer the journal's spare.

## A sorter that falls behind

That test offers far more than slow disks can take. It asks for an `OVERLOADED` refusal, for three quarters of the earlier rate, and for under 1.5 bytes sent for each byte stored.
To tell a worse system from a lost premise, it was run on both designs with more fsyncs in each sort (a smaller step), and with a lower limit on unsorted records ([raw](results/sorted-runs-overload.csv)).
Each cell gives the mean records stored in 10 s, the mean bytes sent for each byte stored, the seeds that were refused, and the seeds within the other bounds.

| Step, KiB | Limit, MiB | Before sorted runs | With them |
|---|---|---|---|
| 512 | 8 (the old test) | 4,661; 1.37; 6 of 6; 6 | 5,845; 1.28; 3 of 6; 6 |
| 256 | 8 | 3,844; 1.45; 6 of 6; 6 | 4,743; 1.35; 5 of 6; 6 |
| 204 | 8 | 2,318; 1.72; 5 of 6; 0 | 2,574; 1.68; 2 of 6; 0 |
| 128 | 8 | 2,217; 1.75; 5 of 6; 0 | 2,547; 1.63; 4 of 6; 0 |
| 512 | 4 (the new test) | 3,770; 1.50; 6 of 6; 3 | 4,775; 1.38; 24 of 24; 24 |

Sorted runs store more and resend less in every setting. A refusal needs a full admission queue or a wait of 1 s, and more fsyncs did not make one surer. A lower limit did.
So the test keeps its load, seeds and bounds, halves the limit, and gains a least number of records stored. The old setting stays as a second test, which asks for all but the refusal.

With a step of 204 KiB or less, both designs send over 1.5 bytes for each byte stored. The cause was not looked for.
