# 424: the status misjudged a broker that was still starting

**Fixed.** A broker gossips before it serves, and the status went wrong in two ways then.

- Until its tenure was settled it passed for its last one. If it had no Raft replica and wrote no segment, `underReplicated` was 0 after its power cut, before anything had checked its copies. With flushes of 50 to 100 ms that lasted 0.4 s. Such copies no longer count.
- With one broker absent, a restored broker and a starting peer that could see the restore both waited in the rollback check. The status and the metric named nobody, and `give-up` said that nobody was awaited. That check now reports the absent brokers too.

Test: `StatusDuringAStartTest`.
