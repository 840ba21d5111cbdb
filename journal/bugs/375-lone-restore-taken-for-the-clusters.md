# 375. A client takes the restore of one disk for that of the cluster

**Showed:** in 2 of 300 simulated runs. A group's member left and joined again, though it had been heard from all along. Its uncommitted records were delivered again. Nothing was lost, or committed twice.

**Found by:** `simulate`, once it restored disks at any moment.

**Cause:** a client learns of an undeclared restore from a broker whose disk lacks a boot that the client saw. One restored disk lacks it too, and only a peer that knows of that boot can tell it so.

**Fixed in part:** a client is told a boot only once it has passed its check. A peer saves a new boot within 0.2 s, and not 0.8 s. A disk saves that it was restored alone, for its later boots.

**Open:** if no peer that answers has saved the lost boot, as when all lost power just after it began, the broker still reports a restore. To that client it looks the same as a real one.
Telling clients a boot only after 1.6 s was tried. A client then missed a restore that followed so short a boot, and found no leader, which is worse.

**Test:** `LoneRestoreMembersTest`. `aMemberKeepsItsPlaceThoughTheOnlyPeerThatKnowsThatBootIsDown` is expected to fail.

**Cost:** one more small write by each peer, at a broker's start.
