# An independent check

Keel's checker and its recording clients share code and assumptions with Keel. So the guarantees were also checked with a separate client and checker,
written in Python from [the HTTP API](../docs/http.md) and [the guarantees](../docs/guarantees.md). **It found no violation at dc7eb994.**
That program and its histories are not kept in the repository; the counts below are its output.

Five broker processes ran on one machine, with 16 vnodes and `--lost-after 10s`. Seven producers, four of them named, wrote the same 32 keys of one topic.
Two groups of three members fetched and committed, while members left, vanished or slept past their session timeout. Two readers followed the topic.
In 243 s there were 36 faults, one broker at a time and mostly at a coordinator: 11 SIGKILLs, 5 SIGTERMs, 10 pauses of 2 to 8 s, 5 empty disks and 5 old copies of a disk.
The history has 145,759 calls, 99 splits and 61 merges, and 50 terms and 411 generations over both groups. At the end the topic was read from its start.

| Promise | How it was checked | Outcome |
|---|---|---|
| No acknowledged record is lost | All 131,799 must be in the final read, as must every record that anyone read, with the same `id` | held |
| Nothing is invented or stored twice, and refused means no effect | Each stored record matches one produce. 48 were refused; of 229 with an unknown outcome, 46 were stored | held |
| A key has one order, that of acknowledgment | A record that was acknowledged or read before another was sent precedes it | held |
| A cursor resumes with no gap or repeat | Both readers' whole sequences; 25 saved cursors and 15 from `latest`, resumed at the end | held |
| A key has one member in a generation, and a term one coordinator | 40,165 fetches, and every description of a group, were compared | held |
| A stale token or a departed member is never ok | 6,205 answered requests with a token already known to be stale, and 325 requests after a leave | held |
| Each record is covered by exactly one ok commit in each group, and is not delivered after it | 28,137 ok commits and 13 refused | held |
| The committed cursor never goes back, nor ahead of the commits | 60 sampled cursors were resumed, and compared by key; 1,408 old commits were resent | held |
| An emptied or restored broker gives no wrong answer | Clients called it from its start, under all the checks above. All 5 old copies were quarantined | held |
| No topic, group or cursor is wrongly called missing, invalid or expired | Every error was examined | held |

Sixteen violations, each of another kind, were planted in this history one at a time, and the checker reported each.
Three earlier runs, at aa1dfd91 and 83427df0, had 287,748 acknowledged records and 86 faults, and no violation.

`keel-lab chaos --seed 43 --seconds 200 --brokers 5 --slack 3` added partitions at dc7eb994, under Keel's own checker: 24 faults, 763,222 calls and no violation.
Seed 42 at 83427df0 had none either. Seed 41 at aa1dfd91 first failed, because a paused broker exited on a signal, so its second round was not checked.
The shell that had started the run ended in that second. Under that shell a stopped process gets SIGHUP, which was reproduced without Keel. Run in the foreground, the seed had no violation.

**Not checked independently:** partitions and the minority's refusals; power cuts, and so fsync itself; faults on two brokers at once; damaged files; wrong clocks;
retention; starts from a time; deleted topics and groups; the Java client's own API and the Kafka listener; zones, drains and vnode splits; the progress targets; and any larger cluster.
