# 57. At 1 Mbit/s, Python and Node could not send a backlog, and Node could not read one

**Showed:** A producer with 2.8 MB to send lost 1,728 of 2,800 records to `UNAVAILABLE`, on a healthy cluster.

**Found by:** the reviewer of the clients, for the first list.

**Cause:** A request's 10 s included its transfer, and each retry was as large. The answer to Node's ping waited behind a window of 4 MiB.

**Fix:** A message gets the 30 s that the broker allows for its transfer. One that gets no answer makes the next attempt smaller (`Pace`): a part of the batch under the same sequence numbers, or a page of fewer records. Node's window is 128 KiB. One record must still cross the link in 30 s. A review found that Node's own ping still ended a record of 400 KB at 256 kbit/s, so a stream that has been slowed now uses a connection whose pings wait for 30 s. This fix caused [111](111-too-large-renumbers.md) and [112](112-a-timeout-for-each-part.md).

**Test:** The slow-link tests of `test_progress.py` and `progress.test.js`. On a shaped link of 1 Mbit/s, both producers then sent the backlog in 25 s.

**Cost:** A Node reader or consumer gets at most 128 KiB in each round trip. Once slowed, it takes up to 32 s to notice a dead connection to a live broker.
