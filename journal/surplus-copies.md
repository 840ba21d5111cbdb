# Surplus copies

## The problem

A follower that was replaced while alive stayed a replica of the sealed segment, as a fourth copy. So did a lost broker that returned. And a vnode forgets a disk that has been off the roster for
over a day, so a broker that returned later kept its files for ever.

## The options

| Option | Why not |
|---|---|
| Delete the surplus copy, as retention does | A deleted copy can never be filled again. With four brokers, the next loss would have nowhere to be rebuilt |
| Have the vnode order the copy discarded | A late duplicate of the order could arrive after the disk had become a replica again, and would destroy a copy that counts |
| Never forget a disk's tasks | The snapshots would grow with every disk that ever died |
| **Have the broker ask, and discard what no vnode needs** | Chosen. It serves all three cases, and the vnode's order becomes a hint that is safe to repeat |

Discarding needed no new format: the copy starts an empty version, as a damaged one does, and drops the old version at once.

## What shows that a copy is surplus

At first the metadata did, and then the metadata together with gossip. Both describe the past. If all three replicas lost power as a forgotten disk's audit began, gossip still held them up, and the last copy was
discarded. The same could happen between `DiscardSurplus` and the audit that it orders.

| Option | Why not |
|---|---|
| Wait for longer than gossip's delay | The three can die at the end of any wait |
| Keep the copy, and leave the metadata alone | No reader and no rebuild finds a copy that the metadata does not name, and nothing audits it again until a restart |
| **Ask the replicas during the audit, and add the holder as a replica unless three confirm** | Chosen. The added copy is read and rebuilt from like any other, and `SurplusCopyRemover` takes a fourth copy out again later |

## What it costs, and what it leaves

- An audit asks every vnode, since the store does not know a topic's name. So the audit of all copies runs only after a start or a return to the roster, at 500 copies every 10 s.
  It is skipped on an empty disk, and [has jitter](failure-detector.md#a-thousand-simulated-brokers) on a large ring. An audit that one vnode orders still asks them all.
- A replaced follower first completes its copy, and only then discards it.
- A copy that its seal did not hear from is kept until [the verdict on its tail](orphaned-tails.md).
- An audit of copies that the metadata does not name costs one more request for each replica concerned. Three replicas that all die after they have confirmed take the segment with them, as they would if the fourth copy had gone a moment earlier.
- A discarded copy leaves an empty row in the broker's catalog.
