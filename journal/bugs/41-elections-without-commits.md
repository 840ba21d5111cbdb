# 41. Elections that committed nothing filled the Raft log, and the broker then crashed at every start

**Showed:** with one replica away and a round trip of 0.6 s between the others, `Not enough capacity!` after half an hour, and at every election from then on.

**Found by:** the reviewer of Raft and membership, for the first list.

**Cause:** a new leader checked its quorum after 500 ms, before any answer could have come, and stepped down. Each term added an entry to a ring of 2,700, which threw when it was full.

**Fix:** the ring grows, on leaders and followers alike, and shrinks again after a snapshot (MicroRaft's patch 25). A new leader's timeout begins only after as long as its election took (patch 26).

**Test:** `ElectionsWithoutCommitsTest`. `UncommittedTermsTest` has a story for each patch.

**Cost:** a leader that is cut off just after its election steps down later, by the time that the election took. It can commit and confirm nothing meanwhile.
