# 426: the copy of a replaced disk was ready, and never joined

**Fixed.** A broker was restored from a snapshot that was older than every disk on the roster. It [passed the rollback check](366-quarantine-of-a-restored-disk.md), but its peers gave no map to an old copy that did not know them.
So it said that it was ready, answered no request, and left the cluster with two copies for good.

A disk that has left the roster now gets the map, once most serving disks have confirmed it.

Test: `DiskRestoredAloneTest.aCopyFromBeforeEveryDiskWasReplacedJoinsAgain`.
