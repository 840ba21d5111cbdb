# The continuity proof, and giving a disk up

## The problem

Under the restart rule a replica that may have lost writes waits for admission. If every start counted as such, a cluster of three with one broker dead would stop for an operator at each
`kill -9`. A start needs evidence that its disk is unbroken, and nothing on the volume can be that: a snapshot has it too ([bug 109](bugs/109-rollback-without-a-witness.md)).

## Options for the evidence

| Option | Verdict |
|---|---|
| A marker of a clean stop, on the disk | Unsafe. A snapshot of a stopped broker contains it |
| A watermark in a cache directory, as before | Its absence meant trust, so a restored machine passed. On three real brokers that lost 200 of 400 acknowledged records (`RestoredImageIT` now repeats the case) |
| The same file, with its absence meaning distrust | Unsafe on a disk, since a snapshot of the whole machine restores both |
| **The same, in memory** | Chosen. Only a machine that is rewound with its memory defeats it |

The proof is a tenure, a boot and a count of the journal's units. It is rewritten after each fsync and before any writer hears of that fsync.

- **One `pwrite`, not a mapped file.** A kill can land between two stores to a mapping, and a torn proof would cause a wait. It does not split one small write to tmpfs. That is one more system call for each group commit, beside two fsyncs; its cost was not measured.
- **It travels only in replies.** The first design had a stopping broker push the proof in a request. But any request may be repeated, and a late repeat would give the peer a stale second copy, which fits a snapshot of the stopped broker exactly.
  So the stopping broker invites the peer, the peer calls back, and whoever replies with a proof has deleted it first. It can be lost, and never doubled. The journal is stopped before that reply.
- **The tenure is settled just before the first view**, not before the broker listens. Brokers that were stopped in turn hold each other's proofs in a chain, and one that did not listen while it waited would hold up the rest, and the operator's commands too.
  Starting provisionally, and restarting once the proof had come, would have replayed the journal twice at every planned restart.
- **A disk that falls short of its proof is not quarantined.** A restore of all brokers on their own machines looks just the same.

The handover has a price. If the holder dies while the owner is stopped, the owner starts with no proof although its own machine never rebooted. A process cannot know whether a reboot will follow its stop, and keeping a second copy would be unsafe.

## Giving a disk up

The root may be among the sets that wait, so the order cannot be an entry of the map. The given-up disks are a set that only grows. Each broker saves it, gossip carries its digest, and a reply has the set only if the digests differ.

| What becomes of a disk that returns | Verdict |
|---|---|
| It is quarantined at once | Simplest, but it may have the only copy of acknowledged records, and nothing reads files that are set aside |
| It rejoins in a new tenure, with its Raft logs deleted | Safe for Raft, but it would count as empty while it held data again, so a later absence could lose records unasked |
| **It serves only exports, and then is quarantined** | Chosen. It forgets its map, shows the vnodes its copies, and waits until none lists a tail on it |
