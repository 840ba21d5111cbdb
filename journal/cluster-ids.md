# A fork gets a new cluster id

## The problem

A restore of all brokers begins a second history, and so does a recovery whose lost disks are not really off. Both histories had one cluster id and the same disk ids.
Brokers guessed from watermarks, rosters and inode numbers which one a peer belonged to. [330](bugs/330-snapshot-of-a-broker-that-was-down.md) proves that no guess is always right,
and [336](bugs/336-moved-broker-gets-no-map.md) and [338](bugs/338-copy-takes-the-map-of-a-missed-half.md) each undid the other's fix. Clients went to whichever side answered ([290](bugs/290-replaced-majority.md)).

## The decision

The operator knows of the fork, so the operator's command changes the id. [The metadata page](../docs/metadata.md#cluster-ids) has the rules.

| Choice | Instead of | Why |
|---|---|---|
| The caller checks the id, once for each connection | an id in each request | Nothing is sent before the welcome, so one check covers Raft, records and echoes |
| Gossip crosses a recovery's fork | cutting all contact | The survivors need the map from each other, and one that restarts with it alone could pass no startup check. The old side also learns that it must stop |
| An old disk takes the recovery's map, and its records become tails | leaving it in the old cluster for good | One returned disk of two is no majority, so its records could never be read there |
| A recovery's id is random | a hash of the old id | Two disjoint recoveries would share it. A repeat of one that was cut short prevails by its era |
| Only a broker that serves tells its earlier ids | always telling them | One directory that was declared by mistake would draw every client away for good |
| A client follows no sibling restore | ordering restores by their times | A clock would decide which history is right |

A vnode's recovery counts the disks that are gone against the present roster. If brokers with new names were added first, the id may stay though the lost were half of their own roster. The recovery's fence still stops them when they meet it.

## What could be deleted

The guess was that ids would make four classes needless, and half of the startup check. But an undeclared restore must go on working. Each was switched off by itself, under the 62 tests of missed brokers and old volumes:

| Without | Tests that fail | What happens | So |
|---|---|---|---|
| `Strangers` | 2 | a missed broker deletes the copies' records, and acknowledges through them | kept |
| `MapConfirmation` | 2 | a copy takes a missed broker's map | kept, but not for a disk on the roster |
| `RecoveryFenceCheck` | 5 | old volumes serve beside the survivor, whatever their id | kept |
| `RestoredRootCheck` | 12 | a missed broker runs on | kept |

`DirectoryStamp` went, with the wait of a copied directory and the inode numbers in `Disk`. The restart rule covers copies and snapshots alike.

## What a given-up disk may still say

The strict rule is that a disk which a recovery gave up never joins again. It would not be enough, since a lost broker that held no replica of the vnode has the same copies and deletions, and no recovery gives it up. So all returning disks are treated alike:

- **Its map** is of an earlier epoch, and under another id if its side could have changed it.
- **Its Raft logs** of the recovered groups belong to incarnations that have ended. Every other group has one history.
- **Its copies** count in no recovery until an audit has marked them ([328](bugs/328-unmarked-copy-of-a-republished-tail.md)).
- **Its deletions** have lower terms and numbers than all that followed.

`SecondRecoveryTest` checks this with and without a survivor, before and after the audit. It first failed in four ways. An audit counted as whole though the vnode was silent. A segment that the recovery had left out still named its predecessors. An expiry dropped records that the recovery had brought back. And a retention that was given up returned.

`Lineage` and `SurvivorHistory` were expected to go too. They stay, because `give-up` can cost a vnode its last entries while a broker outside it keeps their segments, and that broker was never lost. Only their ordering by terms went, since numbers now jump as well.
