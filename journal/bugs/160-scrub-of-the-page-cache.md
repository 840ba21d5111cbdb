# 160. The scrub of the checkpoint, catalog and identity files read the page cache

**Showed:** with a cache that still had a file whole, rot on the device went unseen until a reboot, which then cost the disk. The cache was modelled; it was not tried on a real device.

**Found by:** a reviewer of the fixes of storage.

**Cause:** these files were checked with ordinary reads, which also kept them cached.

**Fix:** they are checked with direct I/O, as the journal and the sorted files already were.

**Test:** `ScrubBeneathTheCacheTest` and `DataDirectoryTest.theIdentityIsScrubbedOnTheDeviceAndNotInThePageCache`.

**Cost:** those reads reach the device, and a start no longer leaves the catalog files cached. A file system without direct I/O is still read through its cache.
