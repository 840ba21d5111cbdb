# 335. The fix of 318 stopped the true brokers when lost machines booted first

**Showed:** two lost machines had been replaced, and the cluster recovered. After a power cut they booted first. Both stand-ins stopped, saying that the others had been restored, and the cluster stayed down.

**Found by:** a tester of the fix of [318](318-copy-takes-a-missed-brokers-map.md).

**Cause:** any working root from before a recovery was taken for a restore, also that of the volumes which the recovery gave up.

**Fix:** that needs a disk of the broker's own roster that seems restored, as the survivor's copy does.

**Test:** `OldVolumesAfterARecoveryTest.butOneThatOnlyMeetsTheOldVolumesStays`.

**Cost:** a missed broker whose roster has no restored disk may run on, as before 318. The copies still take no map from it.
