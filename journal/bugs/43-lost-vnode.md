# 43. Two lost disks destroy a vnode, so records with three intact copies can never be read

**Showed:** with two of a vnode's three disks wiped, its topics answer `No leader answered in time` for ever. So does a join to a group of another vnode that read one of them in the last few seconds,
since its permits there cannot be revoked.

**Cause:** only a group's own log can change its voters, and that needs the old majority. Nothing can force a configuration.

**Open:** there is a design, below, and no code. Forcing the voters is the small part, and alone it would be worse than the bug. The survivor may lack entries that the other two had committed. If one of them
opened a segment, its writer would go on acknowledging records that no reader can find, its number would be used again, and its permits would never be revoked. The copies of a topic that the survivor
never heard of would be discarded (`NeededCopies`). Such a segment cannot be taken back either, since a follower is told its id and its start, but not its topic's name, its keys or its placement.

Bugs 37, 38, 41 and 42 led to this state after a single loss. They are fixed.

**Test:** `LostVnodeTest`, expected to fail with two disks lost. The fix must add the command to it, and cases in which the survivor lacks a roll, a split, a new topic, a commit and a vnode's split.

**Cost:** none yet. Step 1 changes the storage format.

## The design

`keel cluster recover VNODE --accept-loss`. Without the flag it names the survivor, and says what may be lost: commits, so that records are delivered again, and changes of settings, topics and groups.

1. **Copies describe themselves.** Each replica stores, with a copy's first append, the segment's topic name, keys, start and placement. This comes first, and can land alone.
2. **The root orders it**, only if a majority of the vnode's replicas are lost or off the roster, and no split of it is pending. One entry takes those disks off the roster, and gives the vnode the survivor and two new
   incarnations. An old replica that returns has then ended, so nobody listens to it, and it deletes its log.
3. **The survivor forces the voters.** It stops its replica and appends to its whole log, committed or not, in one write: a term 2^20 above the highest that it or gossip knows, the new configuration, and a `Recovered` entry.
   The newcomers are empty and cannot stand, so only the survivor can be elected. A log that has the newcomers is not forced again.
4. **`Recovered` skips every counter**: segment numbers, layout versions, deletions and generations. It drops all members, and all names beyond the arc that the ring now gives the vnode.
   The vnode then serves nothing until step 6. That is replicated state, so every later leader carries on.
5. **Every serving broker must answer a sweep.** It stops its writers of names in the arc, durably fences those copies, and lists the ones that the survivor does not know. That ends all permits.
6. **The leader reconciles.** It chains the listed segments by keys and starts. A segment with a successor ends no later than that begins, and the last ends at the longest of a fenced majority. A segment that does not fit
   becomes an orphaned tail, and a hole becomes a gap that readers are told of. Each range goes on 2^29 positions beyond the highest that was seen, as after a revival. The producers' sequence numbers are rebuilt from the copies' summaries.

The root cannot order its own recovery, so that command goes to the survivor. It must hear from a majority of the roster, none of which knows a leader of the root. It takes the newest map that any of them has, raises
the epoch far above it, and does step 3. It merges the brokers' access lists, so that no revoked token returns.
