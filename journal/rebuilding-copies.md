# Rebuilding the copies of a lost disk

## The problem

A sealed segment named its three disks for life. So a cluster survived one lost disk, and a second could take records with it.

## What was built

A sealed segment has a list of replicas, and **the list only grows**. When fewer than three of them have a whole copy or a prospect of one,
`SegmentRereplicator` adds a disk, which puts on record the same `CompleteCopy` replica task that fills in any lagging copy. Nothing else is new: the
`ReplicaTaskRunner` already saw replica tasks done across changes of leader. An active segment is not rebuilt. It is rolled, and is then a sealed one.

The lost disk stays on the list. If it comes back, the segment has four copies until it is deleted.

## The lender's queue

At e470320 a lender queued 256 requests. A chunk of small batches takes it 80 ms, so the queue was 20 s long and a call lasts 10 s: every chunk
was sent to a caller that had gone. A shorter count would still be wrong for a slow disk, and its instant refusals would come straight back. So the
queue is bounded by time. A request is refused after 4 s, which is also the back-off: a broker's four fills ask about once a second in all.

## Set aside, unbuilt

*Swap the lost disk for the new one.* It is the obvious design. But a segment may be whole on only two disks when one is declared lost. If the
other then dies and the first comes back, the only copy is on a disk that the vnode has forgotten.

*Add first, and drop the surplus copy afterwards.* This was the plan until the order of messages was looked at. A disk can be dropped from a
segment and later chosen for it again. A leader that was paused between deciding on the drop and sending it would then delete a copy that the
vnode counts as whole. Making that safe needs a durable serial number on every copy. Keeping the copy costs space instead: with one broker away
at a time a segment never has more than four, since one with four needs no rebuilding.

*Choose the new disk among the survivors' usual partners.* That keeps copysets few, but gives all of a lost broker's data to two or three
others. A sealed segment is no longer replicated in batches, so any disk will do, and the one with the shortest backlog is taken.

## What it costs

A vnode keeps the replica tasks of a disk that has left the roster for one to two days, so that a broker which returns deletes what expired meanwhile.
After that it forgets the disk. One that returns later still is right in all that it says, but keeps files that nothing names; start it empty.
