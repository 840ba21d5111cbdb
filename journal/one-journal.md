# One journal for everything

## The problem

A broker has tens of thousands of open segments and dozens of Raft groups, and most writes are one
small record. All must be flushed before they are acknowledged, so a file or a flush for each is out
of the question. After a crash, a write that was cut short must be dropped quietly, while damage to
something that was acknowledged must not be.

## What was built

Each loop makes one *unit* of a turn's writes. The journal's loop encodes and writes all the units
that are waiting, and flushes once. Only a recovery and the scrub read the journal: a batch stays in
memory until it is in a sorted file (see `sorted-files.md`).

- **Torn or damaged?** Units are numbered, and each says how many had been flushed when it was
  written. A bad unit is a torn tail unless a later one, or the start of a later file, says that it
  was flushed. The [flush watermark](flush-watermark.md) says the same of the last group.
- **Nothing comes back.** A power cut can keep a whole unit behind a torn one. If recovery wrote on
  from the tear, a new unit of the same length would make the old one valid again. So each run of
  the process begins a new file, and recovery changes no byte of a journal file that it has read.
- **A failed flush.** Linux then holds the pages to be clean, so a restart without a reboot would read
  them, flush nothing, and trust them. Recovery writes each file's last group over itself before it
  flushes.
- **Reused files.** When a file is half full, the next is prepared in the background, from an old
  file or from zeros. If it is late, the full file grows and nobody waits. Only the first file of a
  run starts empty, which keeps start-up quick. Each file has a random salt, which begins both the
  header and the body of each unit. The body needs it too: otherwise a new header could be followed
  by an old body of the same length, whose checksum is good.
- **Trimming.** A file goes once a checkpoint covers its changes and no Raft log begins in it. Owners
  are asked to replace Raft logs that begin more than eight files (256 MiB) back. A broker that is
  idle after a deletion moves to a new, empty file, and lets all the others go.

No rival was built. Truncating the tail in place was set aside because it needs a write during
recovery, which can itself be torn.

## Numbers

One run each, at commit f6f3a3e with one reordering of callbacks, on a 32-core machine that other
work was sharing. The disk wrote 850 to 950 MB/s in flushed pieces of 8 to 32 MiB, and 234 MB/s in
one trial with pieces of 2 MiB. Sorting and merging ran throughout, except at the lowest rate. Times are from
append to `afterFlush`, after two seconds of warming up. The restart is `Storage.open` in a new JVM,
with the files in the page cache and no Raft logs.

| Load | Rate | Median | p99 | Worst | Restart |
|---|---|---|---|---|---|
| 20,000 segments, 500 B batches | 5,000/s | 0.62 ms | 2.3 ms | 20 ms | 0.4 s |
| the same | 100,000/s | 0.93 ms | 5.6 ms | 40 ms | 0.8 s |
| the same, flat out with 16 MiB in flight | 207,000/s | 11 ms | 47 ms | 68 ms | 1.1 s |
| one segment, 256 KiB batches, flat out | 281 MB/s | 13 ms | 29 ms | 32 ms | 1.0 s |

Flat out, it is the sorter that sets the limit, not the journal.

## How the rules are tested

`CrashTest` passes 1,500 seeds of 15 lives each (`-Dkeel.seeds=1500`; 100 by default). Each rule
below was then removed in turn.

| Removed | Seeds of 100 that failed |
|---|---|
| flushing a journal file before replaying it | 44 |
| flushing the directory after making a journal file | 44 |
| flushing the directory after a checkpoint | 15 |
| flushing the directory after making a sorted file | 4 |
| keeping a turn's deferred writes in its unit | 4 |
| flushing the directory before recovery trusts the checkpoint | 0 |
| the salt in a unit's body | 0 |

Random crashes were expected to find the last two, and did not. Each now has a test that sets up its
case by hand, and that fails without the rule.

## What it cannot see

The journal alone cannot tell a lost tail from a torn one. That takes the [flush watermark](flush-watermark.md), or
[a peer](rollback-detection.md) that remembers how far this journal had got.
