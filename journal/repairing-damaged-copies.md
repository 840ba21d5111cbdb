# A damaged copy is written again beside its remains

## The problem

Damage in a sorted file failed the reads that met it, and stayed for ever. A search that probed the
damaged file failed too, though what it wanted was in another. Nothing read the journal or the
checkpoint until a restart, which was too late.

Throwing a damaged copy away and fetching it again is simple, and loses data that it need not: with
one replica gone and the other two each damaged in one block, both would throw away what the other
lacks.

## Options

Only the last was built, so there are no numbers to compare.

- **Patch the file.** Write it again, with the missing blocks fetched from other replicas. It copies
  the least. But when the index is what is damaged, nothing says which positions the file held, and
  one file holds thousands of segments, whose replica tasks would all wait for each other.
- **Drop the copy, and fill it.** See above.
- **Copy versions.** Records are filed under a segment and a copy version. Damage makes the current copy version the
  copy's *remains*, and begins an empty one. From there on it is a copy that lags, and what fills those
  fills it, chunk by chunk, asking its own remains first. The remains die when the new copy version
  reaches their end, or the agreed one. The damaged file is rewritten when nothing live can be in its
  holes. It costs the writing of a whole segment, 128 MiB by default, for one bad block.

## What follows from it

- **No length, but no deadlock.** A damaged copy refuses a fence's question. If the third replica is
  down, the seal could then never finish, and no replica task would ever come. But the copy knows where it
  ended, and a fence names the replicas, so it mends itself up to there and answers the next time.
- **The index says who is hurt.** A bad block names one copy version, and a bad page a run of them. A bad
  header or root, or a truncation, which takes the root with it, condemns every copy that was written
  to in that file's time. Their segments all roll if they are active.
- **Every vnode is told,** every two seconds until the copy is whole, because the store knows no
  topic's name. Repeating covers restarts, new leaders, and a replica task that is struck off just as the
  damage is found. A copy that no vnode claims is given up.
- **The scrub keeps no place.** Each pass begins at a random file, which reaches them all however
  often the broker restarts, at no write. The journal and the checkpoint have a pass of their own,
  about once a minute. Mending the journal needed nothing new: an idle broker already moved to a
  fresh file and had its Raft logs replaced.

On three real brokers with `--scrub-rate 256`, on a shared machine, a byte changed in a sorted file
of an 80 MB topic was found within a second, and the file was gone after ten.

## Limits

- A record is lost if every replica that holds it is damaged there. If a root and [its mirror](bugs/159-damaged-root-hides-a-file.md) are both gone, that means the
  whole run, though its blocks may be sound: they do not name their segment.
- Within one file the scrub starts from the top, so a broker that never runs for the four minutes that
  the largest takes will not reach its end.
- Damage to the journal or the checkpoint that a restart meets first costs the whole disk.
- Mending needs room. A full broker's damaged copy waits, or is rebuilt on another broker.
