# 205. One read of a wide topic's history stalled the control loop, and deposed the broker's leaders

**Showed:** on three real brokers with no fault, and a topic of 1,024 ranges with 12 sealed segments each. One read of one record stalled the leader's control loop for 0.5 to 1 s, and caused 2 to 5 elections.

**Found by:** a tester of the core.

**Cause:** `SegmentLocator` searched the topic's history once more for each sealed segment in its answer, to name its successors. `FirstRecordSearch` did the same for each segment that a lagging cursor had passed unevenly.
Both that and `PositionResolver` joined the ranges' positions one by one, which is quadratic too.

**Fix:** one search finds all the successors. The lag's scans run in rounds, with one search for each round. `StepFunction.maxOf` joins by halves.

**Test:** `WideTopicWorkTest` counts the bytes that a request allocates for each of 512 ranges. A look-up took 136 KB and takes 11, and a lag took 269 KB and takes 27.

**Cost:** a look-up names no successors if any of them lies behind a gap, so the reader asks again. A round of a lag's scans waits for its slowest replica.
