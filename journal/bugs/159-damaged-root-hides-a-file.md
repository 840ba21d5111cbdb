# 159. A damaged header or root of a sorted file hid all its intact records

**Showed:** after one bad sector, none of a file's records could be read, which may be 2 GiB. Its copies could then repair neither themselves nor a replica that was damaged at another place.

**Found by:** a reviewer of the fixes of storage.

**Cause:** every record is found through the header and its run's root, and each was stored once.

**Fix:** a root is stored again in other pages of the device, and the scrub checks both. A reader reports a damaged header or root as before, and goes on with the root that is intact.
A header that is intact and names another file still hides everything.

**Test:** `DamagedIndexTest`, and `ScrubTest` for the mirror. `DamageTest.noFlippedBitInASortedFileIsEverServed` demanded that every flip cost a record; it now demands that a read reports every flip, but for those in the mirror, which cost no record.

**Cost:** up to 4 KiB and one more root for each run. The formats of sorted files and of the checkpoint change, and older data is refused.
A page of the index is still stored once, so its damage is that of its 128 blocks. A truncation takes both roots, and so the runs that it reaches.
