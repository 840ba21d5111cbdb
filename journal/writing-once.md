# Large batches are written once

## The problem

A record was written to the journal and then to a sorted file, which halves what a disk can take of a firehose.

## The rivals

- **Twice** is f944bfe, the parent of the other.
- **Once** is b1e5eef. When three quarters of a finished journal file are live batches of 16 KiB or more, the sorter leaves those where they
  are. It writes a sorted file as ever, with the small batches and the index, and the index points into the journal's file, which is *retained*.

A retained journal file belongs to one sorted file, and goes with it, so merging, freeing space, the scrub and mending need no rules of their own. The index
holds each such batch's checksum, taken from memory, so the journal's format is the same. While files are being kept, the next is not filled
with zeros, which would be the second write again.

A separate file for large batches was not built: every commit would have waited for two flushes.

## Numbers

Storage alone, 12 segments and batches of 64 kB, for 5 to 8 s, on a shared disk at idle priority. Three runs each, in turn.

| | Twice | Once |
|---|---|---|
| Flat out, MB/s | 429, 430, 477 | 690, 882, 698 |
| Flat out, bytes written for each one stored | 2.04, 2.03, 2.02 | 1.02, 1.01, 1.01 |
| At 256 MB/s: bytes written for each one stored | 2.04, 2.03, 1.98 | 1.17, 1.03, 1.37 |
| CPU, of one core | 72%, 80%, 51% (it fell to 184 MB/s) | 71%, 59%, 69% |
| Median flush, ms | 0.79, 0.76, 0.98 | 0.76, 0.72, 0.75 |
| p99 of a flush, ms | 3.4, 2.6, 698 | 178, 3.1, 3.0 |
| Reading history from the device, MB/s | 1,158, 1,029, 118 | 823, 630, 908 |

With small batches both take the same path: 3.53 and 3.59 bytes for each one stored against 3.05 and 3.53, and 88% and 61% of a core against
70% and 64%. **Once stays.** It takes about 1.6 times as much, and costs readers of a firehose's history about a third of their speed.

## Limits

- Batches of 5 kB are still written twice. With the bar at 4 KiB they were written once, but their history was read at 63 and 78 MB/s, against
  251 and 810, since each is a read of its own. Batches grow when a broker is pressed, which is when it matters. [Those of a few busy segments](small-batches-of-a-firehose.md) are now written once too.
- A file that the ten-second sort cuts in two is copied, and so is one that is over a quarter small batches and Raft entries.
- These files grow as they are flushed. This ext4 had no journal of its own; where there is one, such a flush costs more.
- Damage to a retained journal file is mended from other replicas, like that to any sorted file, and no longer from memory.

## A test that passed by luck

`OverloadTest` demanded that nothing be refused when large batches meet slow disks, and that held for only 17 of 32 seeds. The first guess, a
writer's disk trailing its followers', was wrong: at each overload, 6 MiB or more of the 8 were flushed and waiting for the sorter. The test had
shrunk the journal's files to 1 MiB and nothing else about files. So retained journal files counted as small and were merged, and each cost the sorter
four flushes for about one of the journal's, on a simulated disk that charges only for flushes. Writing twice stored more there than writing once.

Letting a checkpoint wait behind queued sorts made it worse (0 of 32), and was dropped. The test now has a quarter of every usual size. None of
32 seeds is refused anything, and they store 18,908 to 20,774 records, against 12,282 to 14,296 when written twice. It demands both.
