# 25. A late copy of a join brought back a deleted group, and its successor skipped records

**Showed:** A join was held up and sent again. Its first copy arrived after the leave and the deletion, made the group again, and fixed its start at `latest`. Without a deletion, such a copy made a member that held keys for 10 s.

**Found by:** the reviewer of the admitted limits, for the first list.

**Cause:** A join had only a nonce, which was forgotten with its member.

**Fix:** A join quotes a generation that its client has just asked for. A group keeps the latest generation in which a departed member had joined, and refuses a join that quotes an earlier one. That is one number, and a live join is refused only if another member both comes and goes while it is under way. The client then asks again.

**Test:** `LateJoinTest` and `GroupStateMachineTest`. `keel-lab simulate` now repeats joins and leaves.

**Cost:** One more round trip for each join. The join, its Raft entry and the snapshot of a group each have a new field.
