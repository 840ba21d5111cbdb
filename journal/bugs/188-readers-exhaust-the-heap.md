# 188. A few dozen slow readers of a wide topic exhausted a broker's heap

**Showed:** with default settings and no fault, 72 Python readers that caught up on a topic of 256 or 1,024 ranges stopped two of three brokers with `OutOfMemoryError`.

**Found by:** a tester of the clients.

**Cause:** a reader has a stream for each range, and a broker sends a whole batch on each, however small its window. Nothing counted what had arrived, and a gateway's readers are in the broker's heap.

**Fix:** `ReadAhead` allows a reader 32 MiB, and all of a client's readers 128 MiB. A batch that finds no room is dropped, and its stream is paused. Paused streams take turns as the reader polls.
A poll may always take one batch, so readers that hold the room stop nobody. That did not hold at first ([215](215-paused-streams-starve.md)).

**Test:** `ReadAheadTest`. With limits of a few KiB, so that streams were paused all the time, 100 simulated runs from seed 4,000,100 passed.

**Cost:** a dropped batch is sent twice. While the room is full, a lagging reader gets one batch for each round trip.
