# 49. While one vnode had no majority, the others stopped rebuilding lost disks

**Showed:** five minutes after a disk was lost, 106 segments of a healthy vnode still lacked a copy.

**Found by:** the reviewer of segments and topics, for the first list.

**Cause:** an audit of a surplus copy ended only when every vnode had answered. The unfinished audits stood at the head of each replica's one queue of tasks, and counted as its backlog.

**Fix:** each kind of task has its own queue and slots, and only copies that can be completed count as backlog. A vnode says which of the audited topics are its own, and that answer is enough.
The audit of all of a disk's copies goes on past a page that it cannot decide, and is then made again.

**Test:** `RepairBesideADeadVnodeTest`.

**Cost:** a new field in the answer to `FindNeededCopies`. A vnode may have 24 tasks in flight to a replica, and not 8.
