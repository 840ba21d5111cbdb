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

- `OverloadTest.disksThatCannotKeepUp...` needs a sorter that falls behind, and this one keeps up, so it fails for want of a refusal. With twice the flushes, five seeds of six were refused and all six kept their pace.
  With 2.5 to 4 times, every seed broke its bound on pace or on bytes sent in vain. It is unchanged, and needs a replacement.
- Two of `DamageTest` needed a merge, and a file to themselves. They write more before the same faults and assertions.
- `AgingTest` asks that ten sorts share a file, where it asked for a merge. `CompressedBlockTest` counts only sorted files, and no longer the journal's spare.
