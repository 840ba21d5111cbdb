# Power cuts, lost machines and partitions, on separate machines

**Why.** On one machine `kill -9` keeps what the system has cached, so only the simulator had shown that Keel flushes what it
acknowledges.

**The set-up.** Commit 3f44aad. Five brokers with default settings, each on a virtual machine of 2 cores with ext4, and
`keel-lab chaos --server` on one of 4 cores. The faults came from outside, and the only thing done afterwards was to start the
broker's process again, by the same command. The three runs were made once each, one after another on one cluster. The network
is tunnelled and the processors vary, so the times are rough; they are from `cluster status`, asked four times a second.

| Run | Faults | Calls | Acknowledged, and found by the audit | Unknown: stored, dropped | Violations |
|---|---|---|---|---|---|
| 75 s | the power of all five cut at once, three times, for 4 s | 167,253 | 34,973 | 47, 308 | 0 |
| 160 s | a machine destroyed and replaced by an empty one; after the repair, another | 497,760 | 102,953 | 33, 88 | 0 |
| 95 s | two cut from three for 20 s; again for 15 s, with the clients among the two; one cut one way for 12 s | 216,080 | 45,304 | 54, 156 | 0 |

- The cuts did drop unflushed writes. On each machine a loop appended to a file for 20 s or more and never flushed, and after the
  first cut all five files were empty. Nothing was under-replicated 5.0, 4.8 and 4.5 s after the processes were started again.
- Nothing was under-replicated 35 s after each machine was destroyed, of which 30 s is the wait before a broker is taken for
  lost. The other four had rebuilt everything before the empty machine came, and it then joined by itself.
- A produce at one of the two that were cut off got `MINORITY`. Nothing was under-replicated within 2 s of each healing.

**Again, at 28cc1b8.** The same three runs, once each, on a new cluster of the same shape.

| Run | Calls | Acknowledged, and found by the audit | Unknown: stored, dropped | Violations | Nothing under-replicated |
|---|---|---|---|---|---|
| power cuts | 191,192 | 39,625 | 81, 321 | 0 | 4.6, 3.7 and 4.2 s after the starts |
| machines replaced | 545,583 | 109,595 | 39, 68 | 0 | 35 s after each was destroyed |
| partitions | 228,797 | 47,985 | 49, 163 | 0 | within 2 s of each healing |

The five unflushed files were empty again, and a produce at one of the two that were cut off got `MINORITY`. The second machine
was destroyed at 122 s, not 90 s as planned, so its repair ran under load but its replacement joined only after the 160 s, before
the audit. For most of the first partition the status said "2 of 5 brokers up" beside "64 of 64 vnodes led", though three were
serving.

**Again, at b430737**, with direct I/O and batches on a write buffer. One run of 210 s on five machines of 8 cores: the power of all cut twice, two
cut from three for 18 s, a machine destroyed and replaced by an empty one, and the power cut once more. Of 640,062 calls, 125,905 were acknowledged
records that the audit found; of the unknown, 52 were stored and 358 dropped. There was no violation. Nothing was under-replicated 34 s after the machine was destroyed.

**Again, with followers replaced in place**, on five machines of 2 cores. One topic had 16 ranges in the first run and 64 in the others,
where one record in 50 was also large. Each run was made once, and none had a violation.

| Commit | Faults | Calls | Acknowledged, and found by the audit | Unknown: stored, dropped |
|---|---|---|---|---|
| 9311af3 | the power of all cut twice; two cut from three for 40 s, and for 16 s with the clients | 314,289 | 62,491 | 90, 401 |
| b9bae83 | a machine destroyed and replaced; the power of all cut just before the repair, and twice after it; all clients frozen for 13 s | 535,201 | 104,535 | 50, 414 |
| b9bae83 | a broker lost three times (unplugged, frozen, cut off), with the power of all or of one more cut as its repair began; then of all, twice in 6 s | 740,270 | 145,985 | 114, 465 |
| 0adcf85 | the first two rows in one run, but with the power cut in the midst of the repair, just after the empty machine had joined, and once more | 757,358 | 151,190 | 261, 904 |

A power cut just before the repair began the 30 s anew. One in the midst of it did not: the repair was done 9 s after the starts.

**Members as processes**, at 9311af3 and 0adcf85. Of three `keel consume --group`, one at a time was killed, or stopped for 7 to 17 s: 24 times in all,
under 226,485 records. None was missed or first delivered out of order, 128 were delivered again, and none waited more than 10.5 s.

**Not shown.** The history does not know of faults from outside, so it was held to no deadline, and the minority's refusals were
not judged; `chaos` on one machine does both. The counts of acknowledged records leave out those that retention or the deletion
of a topic had taken by the time of the audit. No 4 KiB block was ever half written.
