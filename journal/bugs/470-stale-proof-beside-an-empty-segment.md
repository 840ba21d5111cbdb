# 470: after a start with a stale proof, an empty segment stayed under-replicated

**Fixed.** Found by seed 9101960 at 4f2c9ab6. A volume moved, and the new start gossiped its tenure, but died before it had passed its rollback check, so no peer had a watermark of it.
The old machine then started with the old disk and its proof, and went on in the old tenure. A writer remembered the later one, and had it admitted for a new, empty segment, which takes no message to the follower.

A broker begins a new tenure when a message names a later one than its own. But only appends named that of an active segment, so `underReplicated` stayed at 1 until the segment's first record. Nothing was lost.
A tenure that was admitted for sealed copies was not named either, if the broker was back in its first.

In each round, a vnode's leader now sends `CheckTenure` to any broker that gossips an earlier tenure than the vnode has admitted. An empty append from the writer would not do: a segment that was never opened has no running writer.

Test: `StaleProofTest`.

Cost: one more pass over the vnode's active ranges in each round, which was not measured.
