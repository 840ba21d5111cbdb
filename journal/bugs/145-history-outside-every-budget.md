# 145. A vnode's sealed segments could exhaust its replicas' heaps, and again at each start

**Showed:** by reading, and in the test below, where nothing stopped them at any heap. No broker was run out of memory. Each takes 29 bytes of each replica's heap until retention deletes it, and a topic may have segments of 1 KiB and no retention.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** a vnode's groups, producers and ranges had budgets, but not its sealed segments, since a seal cannot be refused.

**Fix:** the leader refuses what causes seals (`HistoryBudget`). Once a broker's vnodes would have a third of its heap in them, producers and splits get `DISK_FULL`, with a message that says what to do. An eighth later routine rolls
are refused too, for a client that writes without asking. An owner of tokens [leaves room for the others](121-one-tenant-uses-up-joins.md). Topics that hold little are spared, and reads, failovers and retention go on. Keeping the pages [in a file](../sealed-segment-pages.md#what-still-grows) would lift the limit, and was not built.

**Test:** `HistoryBudgetTest`, and `ProducerBudgetTest` for the owners.

**Cost:** a vnode stops taking records in its large topics where it used to run on towards a crash: at about 750,000 segments with three brokers, 64 vnodes and the usual heap. The leader goes by its own heap.
It is no exact bound: a failover still adds a segment, and a cluster that shrinks keeps what it has. `Roll` has a new field.
