# 69. Joins from finely cut cursors exhausted the brokers' heaps, and again at a restart

**Showed:** A token with `consume` made about 7,000 groups, each from a forged cursor of 16,384 steps. Two of three brokers ran out of memory, and did so again when they were restarted.

**Found by:** the reviewer of security, for the first list.

**Cause:** A vnode limited its groups, and a cursor its steps, but nothing limited their product. Commits, handovers and the layouts of wide topics could grow the same way.

**Fix:** `GroupBudget` estimates the heap that a vnode's groups take, and is checked when an entry is applied. It replaces the limit of 50,000 groups. New groups get only three quarters of it, so that those that exist can go on.

The first budget had four holes:

- It was 16 MiB whatever the heap and the number of vnodes, so `FineCursorsIT` still killed its brokers of 512 MiB. The coordinator now lowers it, by a Raft entry, until a broker's vnodes have a quarter of the heap.
- Old handovers could fill the share of new groups: after 16 restarts of their members, 2,500 groups left room for two more. Handovers now give way earlier than new groups do.
- Once it was full, a group whose topic split could never commit again. A group now pays for spare steps with its layout.
- A layout's shared floors were not checked, and could take it half as far again.

**Test:** `FineCursorsIT`, `GroupBudgetTest`, which applies the entries of each kind, and `HugeCursorTest`.

**Cost:** A vnode of 16 MiB holds about 8,000 small groups, so 64 vnodes hold 500,000. Tenants [share it](121-one-tenant-uses-up-joins.md). A broker with a smaller heap than its peers' is not protected. There is a new Raft command, and a new item in the snapshot.

A flood of such joins that does not wait for their answers is [bug 126](126-join-flood.md).
