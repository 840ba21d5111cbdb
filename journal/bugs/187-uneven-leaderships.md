# 187. With hundreds of brokers, leaderships can differ by two

**Showed:** in the planner, with 399 brokers in three zones, after one was lost and replaced. Promise X25 says that they are within one of each other. With 99 brokers they were.

**Found by:** the authors of the documents, which admitted it.

**Cause:** a leadership is shifted along a path of at most eight brokers that share vnodes, and the nearest broker with too few may be further away.

**Open:** without that bound, 171 elections at once stalled deliveries for 2.2 s (c831057c), which broke T1. Trading two replicas between the ends of the path has not been tried.

**Test:** `ReplicaPlannerTest.leadershipsAreEvenAfterAReplacement`, whose run with 399 brokers is expected to fail.

**Cost:** none.
