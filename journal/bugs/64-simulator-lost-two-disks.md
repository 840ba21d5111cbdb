# 64. The simulator lost two disks at once, and expected no range to go offline

**Showed:** seed 894450, at 204c6c0b.

**Found by:** the simulator, before the list was made.

**Cause:** The simulator destroyed a removed broker whose new disk was registering. The status did not name that disk yet, so the repair was taken for complete. The registration took effect 10 ms later, a segment was placed on the dead disk after a power cut, and a second disk was wiped. Keel was right to call the range offline.

**Fix:** `DiskDamageLimit` allows no further damage while a broker that was destroyed off the roster is on the roster of any that runs. Every other fault keeps its timing.

**Test:** `DiskDamageLimitTest`.

**Cost:** none.
