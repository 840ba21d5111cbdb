# 213. While every disk takes about half a second for an fsync, the vnodes keep no leader

**Showed:** on the simulator, with three brokers that had just restarted. With fsyncs of 0.2 to 0.4 s a record took 31 s or more, and with 0.4 to 0.8 s none was stored in a minute. At 0.1 to 0.2 s there were already about 50 needless elections in two minutes. Nothing is lost.
On real brokers it also showed with two disks of three at 1.5 s, with one such disk and another broker down, and with two at 0.25 s under 40 MB/s.

**Found by:** a developer, while fixing 183.

**Cause:** known in part. A write waits for the journal's group under way and then for its own, of two fsyncs each, and an election needs two such writes in turn, and a third to commit. Raft's timeouts do not follow the disks, but for a candidate's, which doubles four times.
A leader also steps down when its disk is 0.5 s behind a follower's, which among such disks happens by chance.

**Open:** two changes were tried, alone and together: a follower's timeout that stretches with its own flushes, and a leader that steps down only if its disk is three times slower than a follower's. They helped at 0.4 s, and not at 0.8 s, and were not kept.

**Test:** `SlowDisksEverywhereTest`, which is expected to fail with fsyncs of up to a second. Its control has a tenth of that.

**Cost:** none.
