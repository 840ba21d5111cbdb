# 237. After a crash loop, a recovery could make a group's term fall

Terms [now have 64 bits](../own-raft-core.md), and a start skips none. So the blocks of terms below, and their limit on recoveries, are gone.

**Showed:** on three real brokers, one was down while another started 100 times without its cache file. Joins then got term 1,200,732. After the first had been recovered from, they got 1,048,578. The generation rose, and no record or commit was wrong.

**Found by:** a tester of the fix of 217.

**Cause:** since [that fix](217-diverged-replicas.md) each such start skips up to 16,383 terms, and a recovery skipped 2^20. With the cache file it took about 1,600 starts.

**Fix:** terms are divided into blocks (`TermBlocks`). A recovery begins the next block, and a start skips terms only up to 2^21 before the end of its own. So no number of starts reaches the term of a recovery.
To skip only once while the same peer stays absent would not do: a restored disk cannot know that the peer did not return after its snapshot.

**Test:** `TermAfterACrashLoopTest` and `TermBlocksTest`.

**Cost:** a recovered group's terms begin at 2^30, and 31 bits have room for 120 recoveries of one vnode or of the root, where they had about 1,000.
A group that has used up its block skips no more terms, and is then open to 217 after a rollback. That takes about 87,000 starts without the cache file while a replica is down, as before. But after a recovery it takes about 1,200, or 23,000 with the file; and from the 57th on none are skipped.
