# Restores in the simulation, with no excuse

## Problem

`simulate` rolled a disk back only after 2.5 quiet seconds, so it could not show the losses of [bug 109](bugs/109-rollback-without-a-witness.md). No harness deleted a
machine's files in memory, so under the restart rule none would have met a start without a proof.

## What was built

A disk now goes back to any earlier moment, amid any faults, with or without its machine's memory, or with a stale proof. Chance seldom arranges
that the restored disk held one of only two copies while the other is away, so one fault does that on purpose. Before the rule, 5 of the first 60 seeds lost or
contradicted acknowledged records, and 75 s of `checks/outside` lost 520. A seed has about 12 starts without a proof.

The checker has one new exception, for a broker that is away while another is unadmitted. That span ends at a status with nothing
under-replicated, and not after a fixed time, which would have excused waits after the admission too. It is a history line of its own and not a fault, since
a fault of a broker relaxes other promises.

## What the seeds found once the rule was in

| Showed | Cause | Considered, and not done | Done |
|---|---|---|---|
| Live members were told `UNKNOWN_MEMBER` (2 of 120 seeds) | One wiped disk and a power cut make a vnode's terms jump, and the jump dropped all members | Excusing it like a recovery. Giving each member its keys anew, a state that the library never otherwise meets | Only the generation jumps. A member whose release was really lost reads those keys from the committed cursor |
| A named producer's resend was told *unknown* for ever | Every seal that needed an empty disk raised each name's floor | Doubting only after a give-up, which calls a lost record a duplicate beside an empty stand-in. Evidence for each name, which costs memory for each | One position for each active segment: how far reports rely on it |
| Members left and joined again (2 of 300) | A restored disk lacked a boot that only clients had seen, which they took for a restore of the cluster | Remembering only a boot that had answered: a starting broker answers for routes too | A client is told a boot once it has passed its check, and a disk saves that it was restored alone. A rest is [open](bugs/375-lone-restore-taken-for-the-clusters.md) |
| A drain never ended (5 of 3,000) | A given-up disk's unaudited tails counted as segments to drain | Counting them only once it is back: a vnode that had not heard of its return would release it | They have their own field in a vnode's status |
| A full cluster deleted nothing after a power cut (1 of 3,000) | One broker had room for a second, all idle writers were rolled to it, and that used up another's reserve. Every set then waited for that one | | A full writer moves only if two brokers have room |
| Records could not be read after a power cut of full disks (2 of 2,700) | Rolls of idle topics had used all the space for seals | Sealing only segments that have records: a reader waits for an empty one too | Readers' seals have a lower limit. 150 runs that fill every disk then passed |

## Two sweeps of 10,000 seeds

Neither lost a record, and neither passed.

| Commit | First seed | Starts without a proof | Failed seeds |
|---|---|---|---|
| 4f2c9ab6 | 9100000 | 117,070 | 9101117 (bug 472), 9101949 (471), 9101960 (470), 9104335 (a trimmed copy's deletion threw; see bug 209), and 9105602, which looks like 375 |
| b9c68213 | 9200000 | 117,062 | 9205858 and 9206302. Both have the signs of [bug 375](bugs/375-lone-restore-taken-for-the-clusters.md): `UNKNOWN_MEMBER`, and a broker that reported a restore |
