# Faults are aimed by watching the wire

**The problem.** The first random test [caught 4 of 14](mutation-testing.md) removed safety rules. Most rules guard a window
of a millisecond, between a message and a flush, and faults at random times seldom fall into it.

**Options.** Hooks in the broker, at which a test may strike, would be exact. But they put test code on every delicate path, and
whoever forgets a rule forgets its hook. So the nemesis decodes frames instead, and only while it lies in wait. That needs nothing of
the broker, and a kind of message that is new gets ambushed without being named.

**What it took.** Each step was measured by removing rules. These are seeds of 300 that failed, on work between `ece8662` and `922c6de`.

| Rule removed | Ambushes and probes | Slower disks, less memory | A plot |
|---|---|---|---|
| a follower flushes before it answers | 15 | 10 | 76 |
| a writer counts its own copy once it is flushed | 3 | 1 | 58 |
| Raft answers only what it has flushed | 1 | 2 | 8 |
| no batch overtakes another | 0 | 18 | not run |

The wrong guess was that slow disks would be enough. A forgotten write shows only if those who forgot then make a majority by
themselves, and that takes a plot: slow a bare majority's disks, cut all power at an acknowledgment, and bring those back first. Little
memory did help, as a refused batch is the only way for one to be overtaken.

**What it catches**, at `f0f20e4`:

| Rule removed | Seeds that failed |
|---|---|
| a seal takes the longest reply | 42 of 100 |
| a successor inherits the producer table | 60 of 100 |
| only one boot writes a segment | 47 of 100 |
| a merged range starts at the higher end | 67 of 100 |
| a follower flushes before it answers | 10 of 100 |
| no batch overtakes another | 1 of 100 |
| a batch waits at the gate | 77 of 100 |
| the coordinator's ReadIndex round | 10 of 100 |
| a cursor speaks only for keys held since | 75 of 100 |
| a majority holds a segment before its end is committed | 0 of 300; 9 once `fe49e3a` gave it a plot |
| a fence is flushed before it is answered | none lost a record, of 300; one missed a deadline, and was not looked into |
| a follower heeds its fence | 3 of 300 |
| readers see only what is committed | 22 of 300 |
| an active range goes only to the holder of all of it | 0 of 300 |
| a writer counts its own copy once it is flushed | 12 of 100 |
| Raft answers only what it has flushed | 5 of 300 |
| a duplicate waits for its original | 0 of 300 |
| a commit is a maximum | 0 of 300 |
| a broker answers only for its own disk | 3 of 300 |
| a disk that is behind a mark is set aside | 23 of 300 |
| checksums are verified | 22 of 300 |
| a damaged copy gives no length | 1 of 300 |
| a minority refuses | 0 of 300; 4 once a plot cut off a writer with its follower |

So it finds 12 of the first 14. The zeros rest on stories alone. The old disk was caught only at the end, by a missing copy or a repair that never
ended: no client could tell, as the next loss never came.

**Cost.** Before healing and disk faults, 1,200 seeds took 0.29 core-seconds each. A third of that was encoding and decoding
messages, and a tenth the simulator's queue. With everything, about 4,500 seeds of 37 simulated seconds took 0.5 each. Both are from a
shared machine, the second with two or three times as much to run as it had cores. The aim of 0.2 was not reached.

**Still open.** A link doubles its patience with a peer that comes back soon after it was given up, even from a real cut. If that
peer is then lost while it both leads and writes, a failover takes just over 2 s. One seed in about 4,000 shows it.
