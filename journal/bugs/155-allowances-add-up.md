# 155. Small requests' allowances added up to more than the heap

**Showed:** by arithmetic and on scale models. Each of a Kafka connection's 64 requests had 16 KiB outside the budget, which is 10 GB for 10,000 connections. In Keel's protocol each of 100,000 connections had 16 KiB, which is 1.6 GB.

**Found by:** a reviewer of the fixes of security.

**Cause:** the allowance that keeps large requests from starving small ones had no total. Most limits on requests also ignored a heap that was smaller than the default.

**Fix:** a Kafka connection's requests share one allowance. In Keel's protocol it is at most an equal part of the limit. The limits on requests in progress, on every listener, shrink with the heap (`HeapShare`).

**Test:** `PipelinedRequestsTest`, and `BusyServerTest.thousandsOfModestClientsAreBoundedTogetherOnASmallHeap`.

**Cost:** a broker with a small heap says `OVERLOADED` sooner. With under 1.6 GiB it refuses the very largest HTTP bodies.
