# 69. Joins from finely cut cursors exhausted the brokers' heaps, and again at a restart

**Showed:** A token with `consume` made about 7,000 groups, each from a forged cursor of 16,384 steps. Two of three brokers ran out of memory, and did so again when they were restarted.

**Cause:** A vnode limited its groups, and a cursor its steps, but nothing limited their product. Commits, handovers and the layouts of wide topics could grow the same way.

**Fix:** `GroupBudget` estimates the heap that a vnode's groups take, and is checked when an entry is applied. It replaces the limit of 50,000 groups. New groups get only half of the 16 MiB, so that those that exist can go on.

**Test:** `GroupBudgetTest`, which applies the entries of each kind, and `HugeCursorTest`. They replace `FineCursorsIT`.

**Cost:** A vnode holds about 7,000 small groups, so 64 vnodes hold 450,000. The budget is shared: a tenant that fills it keeps others from making groups there, until its own are deleted. A broker needs heap for 16 MiB and a snapshot for each vnode that it holds.
