# 252. A cursor with many forged ends kept a topic's leader busy

**Showed:** on the simulator, with two of five brokers down and a topic of 512 ranges. One check of a cursor with 16,000 forged ends, which any consumer may send, allocated 1 GB in one turn of the control loop.

**Found by:** a developer, while fixing 236.

**Cause:** `PositionResolver` went through all the signed ends once for each range that lacked a majority. An end for other keys was passed over unverified, so a forgery did not stop the search.

**Fix:** one pass serves all those ranges. It also leaves out the ends of other topics, as the callers did already.

**Test:** `ForgedEndsWorkTest` counts the bytes allocated for each end. They were 64 KB, and must be under 3.

**Cost:** none.
