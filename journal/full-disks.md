# Headroom, a reserve, and writes that wait

## The problem

A write that found no room stopped the broker, and so did the first write of every restart. Yet the
only way to free room is to write: a deletion is a Raft entry, a journal entry and a checkpoint, and a
file that is partly dead must be copied before it can go.

## What was built

Three lines of defence, each for when the one before is not enough.

1. **Headroom.** Records stop while 128 MiB are free, plus the size of the largest sorted file, plus
   twice what is not yet sorted. The data loop counts each append at once, since a burst can outrun
   any measuring. No merge may take over an eighth of the room that is left, so a small disk has small
   files and needs little headroom. When room is tight, a file is rewritten for a twentieth of its
   size instead of two fifths, or deleting one topic of five would free nothing; and the journal
   moves to a fresh file at each tick, so that Raft runs in the room of one snapshot.
2. **A reserve.** Headroom is no use against someone else who fills the device. So up to half of it
   is a file, which shrinks by a little more than each write needs. Sorted files may take it down to
   4 MiB, the journal to 2 and the checkpoint to 1. The rest is for the small files of a start. It
   grows with what the broker has written, so that an idle one takes only 8 MiB.
3. **Waiting.** When even that is spent, the journal writes the same group again every quarter of a
   second, and the sorter keeps its batches in memory. A write that finds no room harms nothing, so
   this is safe. A flush that fails, for whatever reason, still stops the process.

A writer refuses when it is full, or when full followers leave it no majority. Followers and
background fills refuse too. A seal's fill may use the headroom: with every disk full, copies differ
by their last records, and without that no segment could be sealed and no topic deleted.

## Room for metadata

At e470320 the headroom took no account of metadata, and a full broker rewrote all its Raft logs at once. Once they outgrew the headroom, the
journal waited for ever. Now the room that is kept, and the reserve, grow with the Raft logs and the checkpoint (`MetadataHeadroom`). Raft logs are
rewritten oldest first, a file's worth at a time, and each file is freed before long, so a restart loses one step and not the whole pass.
A log that is half as long as its snapshot is rewritten as a snapshot.

Keeping twice the Raft logs was the first try. With `FullClusterCheck` after every run, 5 of seeds 1 to 60 still stuck. The four that were looked at
had one vnode, whose snapshot was over half as large again as the log that made it. So the largest Raft log counts twice more.
Snapshots in files of their own would need less room, and were not built. All this holds only while [a snapshot is not much larger than its log](bugs/239-reserve-used-up.md).

## Wrong guesses

- The first version had only the headroom, 64 KiB at the simulator's sizes, measured once a second.
  One burst of 20 kB records went through it.
- Making a full writer refuse to open its segment would move its clients sooner. But when all are
  full, each retry would then cost a seal. The gossiped condition moves them instead, and only if
  there is a better place.

## On a real file system

Three brokers, each on a tmpfs of 600 MiB, one run, on a shared machine.

| Step | Outcome |
|---|---|
| 4 kB records until refused | `DISK_FULL`, with 125 MiB free beside the reserve; a group read and committed |
| the topic deleted | 460 MiB free within 10 s, and records taken again |
| another process fills all three, under load | `DISK_FULL`; no broker stopped; commits went on |
| all killed, filled to the last byte, and started | they served reads and commits, and a deletion freed its space |

## Limits

- A broker needs a disk of about half a gigabyte to be of any use, and a new one needs room to begin.
- New topics, groups, subscriptions and requested splits are refused once a replica of their vnode has less free than a quarter of the headroom plus the
  metadata's space. Members may still replace one another, so that reading goes on: a group may return to the size at which its coordinator found the disk full, or have two members for each topic.
  No space is reserved for those two. A new coordinator takes the sizes afresh.
- Someone who takes each byte as it is freed can drain the reserve. The broker then stalls until there is room.
- A file system that reports a lack of room only at the flush stops the broker.
- Retention deletes whole sealed segments, so it frees nothing of an active one until that is rolled.

The reserve has since grown to cover [sorts and the largest file](bugs/52-full-disk-behind-the-sorter.md).
