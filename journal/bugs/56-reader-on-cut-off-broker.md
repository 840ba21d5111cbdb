# 56. A Python or Node reader stayed on a broker that was cut off, and got empty batches

**Showed:** 40 s after a record was acknowledged, the reader had had 40 empty batches and no error.

**Found by:** the reviewer of the clients, for the first list.

**Cause:** `Read` never asked whether its broker was in a minority, and the clients opened a failed stream again at the same broker.

**Fix:** A broker that is cut off ends the stream with `MINORITY` in place of an empty page. The clients then go to the next broker. [Bug 78](78-gateway-failover.md) made that quick.

**Test:** `CutOffGatewayIT`, and the failover tests of `test_progress.py` and `progress.test.js`.

**Cost:** A reader that reaches only a minority fails after its timeout, once it has read what is there.
