# 146. A disk that was restored to before its first cluster map was never set aside, and nothing was rebuilt

**Showed:** a simulated run copied a new broker's disk a millisecond after its start, and put the copy back later. The broker answered pings, so it was never lost, but it served nothing and logged nothing.
Its vnodes and segments had two replicas for good. An image that was taken before `keel cluster init` would do the same.

**Found by:** the simulator.

**Cause:** its peers refuse the map to a disk that is behind their watermarks. But only the startup check sets a disk aside, and that needs a roster to ask.

**Fix:** a caller with no map at all is given one, as an empty disk would be. It then fails its check, and goes on with a new identity.

**Test:** `CopyFromBeforeTheMapTest`.

**Cost:** a field in `PullMap`.
