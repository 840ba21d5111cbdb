# Orphaned tails

**Problem.** A restored disk that no reachable peer has seen further on can give a short length to a seal. The replica that was away then returns with
acknowledged records beyond the sealed end. Successors have used those positions again, so the records cannot go back into the log. They
lay unseen until retention came, or were deleted at once if the segment had been sealed empty. But nearly every failed writer also
returns with such a tail, which nobody acknowledged and which must raise no alarm.

No rival was built. These were reasoned through:

- **Report every tail.** Every failover under load would raise the alarm.
- **Have the quarantined broker tell the vnodes.** It is quarantined only after the holder has returned, and by then the holder may have deleted the
  tail. It may also never run again.
- **Keep every tail until it is shown to be harmless.** This was built. A replica's answer to `CompleteCopy` says where its copy ends, and the vnode records
  any excess. `OrphanAudit` then holds each of the segment's other replicas against the holder's [marks](rollback-detection.md) of it. If all match, the
  tail is dropped, within about a second. If one is a lost disk, as a quarantined one is, the tail is reported. The cost is two Raft entries at most for
  each tail, and four calls for each set of replicas, and nothing while there is no tail.

## What it gets wrong

- **A false alarm** comes if another replica is lost before the failed writer returns. It ends by itself if that disk comes back, and otherwise the operator discards it.
- **A tail is dropped** if the holder has no mark that shows the rollback and no other broker has exposed it yet. The holder may have crashed within a second of
  hearing the mark, or the rollback may be of a writer's last flush alone.
- **A tail is deleted unseen** if its topic's retention passes it while the holder is still away.
- **After `keel topic revive`** no audit is made, since its seal heard from no majority. So every tail is reported, even one that nobody acknowledged, and once for each holder.
- A rollback also takes back Raft entries. Nothing here recovers those.

`OrphanedTailTest` tells the stories, and `OrphanCommandsIT` runs the commands against real brokers.
