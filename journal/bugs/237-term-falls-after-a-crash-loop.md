# 237. After a crash loop, a recovery can make a group's term fall

**Showed:** on three real brokers, one was down while another started 100 times without its cache file. Joins then got term 1,200,732. After the first had been recovered from, they got 1,048,578. The generation rose, and no record or commit was wrong.

**Found by:** a tester of the fix of 217.

**Cause:** since [that fix](217-diverged-replicas.md) each such start skips up to 16,383 terms, and a recovery skips 2^20. With the cache file it takes about 1,600 starts.

**Open:** no fix has been tried. A larger gap leaves room for few recoveries in 31 bits. A replica could skip only once while the same peer stays absent. The fix of 217 stays, since that bug lost records.

**Test:** `TermAfterACrashLoopTest`, whose run with 110 starts is expected to fail.

**Cost:** none.
