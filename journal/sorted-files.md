# Sorted files, found by span and merged in tiers

Sorting, checkpoints and the width of a merge have since changed: see [batches-as-bytes.md](batches-as-bytes.md) and
[writing-once.md](writing-once.md), and so have the merge policy and the catalog: see [storage-after-a-year.md](storage-after-a-year.md).

## The problem

In the journal, a quiet segment's records are scattered among everyone else's, so they must be moved
before they can be read well or deleted. With 20,000 segments in every file, an entry in memory for
each segment in each file would grow by about a megabyte for every 32 MiB of records.

## What was built

- **Sorting is from memory.** The journal hands flushed changes to the sorter, 32 MiB at a time or
  every ten seconds. They are the same objects that serve tail reads, so nothing is read back or
  decoded. The price is that unsorted batches cannot be evicted: `isOverloaded` says when they reach
  128 MiB, and whoever appends must heed it.
- **The sorter has its own catalog**, to which it applies the same changes later. A checkpoint is
  then a consistent picture that costs the data loop nothing, for twice the catalog's memory.
- **Spans instead of an index in memory.** Appends are numbered across the whole broker. A file
  knows the span of numbers that it covers, and a copy knows its first and last. A read takes the
  files that overlap, and searches them by halves. Each probe reads one page of that file's index.
  Memory holds a few numbers for each file and each copy, and the roots of the open files.
- **Merging.** Eight neighbours of one tier become one file of the next, up to 2 GiB, so a busy
  broker's small records are written at most four times: journal, sort and two merges. Large files
  whose runs average 128 KiB already read well, so a firehose is written only twice.
- **Freeing space.** A deletion charges the copy's whole size to every file in its span, which gives
  an upper bound at no cost. Once that reaches half of a file, its index is read for the true
  figure. The file is then dropped if all is dead, or rewritten if two fifths are. While any file
  may be half dead, each sort is followed by up to four times its size in such work, before the next.
  Without that, a load that never let up kept the deleted records: after 25 short runs flat out on
  a real, shared disk with tiny settings, about 50 MB lay in 3,000 files, against 3 MB in 170 with
  it. The writers pay: they got through about half as many records.
- **Damage** fails the reads that meet it. See `repairing-damaged-copies.md` for what happens then.

No rival was built. A general key-value store would bring its own threads and files, which the
simulator could not drive.

## Numbers

From the runs in `one-journal.md`, on a shared machine, with the files in the page cache.

| After | Files in the directory | Reading one segment's whole history |
|---|---|---|
| 12 s at 100,000 batches/s | 14 | 5 ms, in 10 reads |
| 8 s at 207,000 batches/s | 36 | 10 ms, in 24 reads |
| 8 s of firehose | 68 | 826 MB/s, one read at a time |

## Known limits

- Sorting comes before merging, on one loop. Flat out, merges hardly run (the second row), and reads
  of history slow down until the load eases. Samples of that loop showed about half of its time in
  copying batches and updating the catalog, and a third in writing and flushing.
- A firehose reached 281 and 333 MB/s in two runs. It is written twice, and the sorter spent about
  three quarters of its time writing and flushing.
- A firehose among many quiet segments shares their files, and so is merged along with them.
- Every checkpoint writes the whole catalog, which grows with the number of segments that are not
  yet below a `deleteBelow` mark.
- The search steps over files in which a segment has nothing, one by one.
