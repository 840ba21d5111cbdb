# 73. A token that could only describe a wide topic locked other tenants out

**Showed:** No join succeeded for 54 s, while one connection to each broker pipelined `MeasureActivity` for a topic of 1,024 ranges.

**Found by:** the reviewer of security, for the first list.

**Cause:** Each request weighed one in its turn, and made a call for each range, however many were still in progress.

**Fix:** A request weighs the ranges that it looks at (`FanOut`). `FanOutLimiter` lets one kind of request for one topic have about 2,048 ranges in progress. The rest wait for a second, and are then refused as `OVERLOADED`.

**Test:** `FanOutTest`, which replaces `FanOutIT`.

**Cost:** look-ups of a whole wide topic take turns with other requests, and may be refused in a burst. Libraries retry them.
