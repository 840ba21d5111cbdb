# 461. After a vnode's recovery, a given-up disk dropped the end of a segment unasked

**Showed:** on the simulator. As in [460](460-recovery-releases-a-given-up-disk.md), but the tail followed records that its segment had kept. It was no longer listed, so nothing kept its disk from starting again empty.

**Found by:** `TwoHistoriesAndNoSurvivorTest`, once its layout changed. It showed on five seeds of six.

**Cause:** the audit after a recovery listed only copies of segments that the vnode did not know. The recovery had rebuilt this segment from its shorter copies.

**Fix:** the audit says where each copy ends. What a given-up disk has beyond a seal from before the recovery is a tail (`NeededCopies`).
The first attempt passed over a copy with any pending task, and changed nothing: the recovery had asked that disk to complete its copy.

**Test:** `TwoHistoriesAndNoSurvivorTest`, with a disk that returns before the recovery, and one that returns after it.

**Cost:** the seal's witnesses are forgotten, so such a tail is listed even if nobody acknowledged it. A discarded one may be listed again if the disk starts again while other tails still hold it.

**Not tested:** a holder that is only down, and not given up, during a recovery with no survivor may have its longer copy left unlisted in the same way.
