# 213. A vnode that needed a disk with fsyncs of half a second kept no leader

**Showed:** on the simulator, with three brokers that had just restarted. With fsyncs of 0.2 to 0.4 s a record took 31 s or more, and with 0.4 to 0.8 s none was stored in a minute. Nothing was lost.
On real brokers it also showed with two disks of three at 1.5 s, with one such disk and another broker down, and with two at 0.25 s under 40 MB/s.

**Found by:** a developer, while fixing 183.

**Cause:** a write waits for up to four fsyncs, and an election needs two writes in turn. A candidate that had timed out ignored the vote when it came, and its rivals began the next term before that.
A leader also stepped down when its disk was 0.5 s behind one follower's, though its successor would need the same disk.

**Fix:** longer timeouts had been tried, and failed. Now:

- A candidate stays one until a majority grants it the next pre-vote, so a late vote counts (MicroRaft's patch 32).
- It neither asks for a pre-vote nor grants one for twice the time of its own flush (`SlowCandidacy`).
- A leader steps down only if a majority of the others have flushed, in under a quarter of its time, or if it lags by 8 s (`FlushBarrier`).

On real brokers, two disks at 1.5 s then caused no election. With one at 0.7 s and another broker killed, every vnode had a leader within 12 s, and kept it.
A failover still takes some forty fsyncs, and a leader that lags by 8 s counts as stuck, so with fsyncs of over a second a call can pass its deadline. That is [bug 278](278-two-slow-disks-of-a-vnode.md).

**Test:** `SlowDisksEverywhereTest`.

**Cost:** a leader whose disk is stuck, and that also hears from only one follower, steps down after 8 s, and not 0.5. On real brokers that once made a stall of 12.5 s one of 18.9. After a split vote on disks that had stalled, the next election can wait as long.
