# Batches live as bytes

## The problem

Every cached or unsorted batch was five or more objects that lived for seconds, so each young collection copied tens of megabytes.
[The first tuning](first-tuning.md) found that no setting of the collector cures this.

## What was built (31eddd8)

- **One encoding.** The data loop puts each change on a `WriteBuffer`, in the journal's format. The write buffer is pages of 64 KiB outside the heap, made
  when first needed and then reused. The journal, the sorter and reads from memory all take bytes from it, and pass each other addresses.
- **No index for each segment.** Each append has three numbers on a second buffer: its address, its segment's last append, and a longer leap
  back, which bounds a search. An append looks its copy up in one table, and allocates nothing that survives.
- **Sorting by counting**, on arrays of numbers. A merge copies whole blocks without decoding them, and reads 256 KiB ahead.
- **Fewer checkpoints.** A copy takes about 100 bytes in one, so 45,000 would add a seventh to every sort. A checkpoint now waits until 16
  times its size has been sorted, or three sorts, or ten seconds. A recovery sorts again what it did not cover.
- **Merges are 16 wide**, not 8, so a busy broker's small record is written three times at most, not four.

## Numbers

Storage alone on a real disk: 85,000 batches of 300 bytes a second, over 15,000 segments, in 1,000 turns, for 20 s after 5 of warming up, with
a young generation of 128 MiB. It ran at idle priority on four cores of a busy, shared machine. Two runs each, in turn. CPU is of one core.

| | Objects, 6587f31 | Bytes, with [direct I/O](direct-io.md), b9e956c |
|---|---|---|
| Young collections | 28 of 42 ms, 30 of 40 ms | 13 of 3.8 ms, 14 of 2.6 ms |
| Data loop, with the load's own work | 42%, 35% | 22%, 15% |
| Journal | 15%, 14% | 15%, 12% |
| Sorter | 39%, 32% | 32%, 21% |
| The whole process | 130%, 112% | 88%, 61% |
| Resident, MiB, with a heap of 256 to 1,024 | 697, 690 | 420, 419 |

## Wrong guesses

- *Without objects, sorting would be nearly free.* It fell by only a quarter. Most of what is left is waiting for memory: a look-up in the
  catalog took about 0.4 µs here, and a batch must be fetched from a random place. A first version chained each segment's batches and read
  each header to find the next, so that every fetch waited for the last. Counting took that step from 2,245 samples to 1,477.
- *The journal could write the write buffer's pages without a copy.* A unit's header and checksum depend on the file, and direct I/O wants aligned
  blocks. Copying is about 3% of the journal's samples; nearly all the rest is the kernel.
