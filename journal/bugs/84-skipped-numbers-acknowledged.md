# 84. A named producer's record was acknowledged and dropped if later numbers had been sent first

**Showed:** over HTTP, gRPC or Java, sending number 2 and then number 1 of one key gave two acknowledgments and one record. The documents admitted it.

**Found by:** the authors of the documents, which admitted it.

**Cause:** as for [3](03-kafka-gap-loses-records.md): a lower number was taken as proof of storage.

**Fix:** a producer that begins beyond what the vnode knows to be stored raises the name's floor, before it sends anything. A record below the floor fails with `CONFLICT`, as unknown,
at the vnode or at the writer. A name that has expired gets a new incarnation, so a writer's memory of the old one drops nothing.

At first a revival left a hole. A producer that outlived it went on to later numbers, and so vouched for its lost records: whoever sent those again had them acknowledged and dropped.
Now a claim counts the topic's revivals, and one from before the last is neither honored nor reported under. A restore of the whole cluster from a backup is not counted, since no broker can tell it from a restart: that was [127](127-restore-and-a-running-name.md).

**Test:** `SkippedNumbersTest`, `OfflineRangeTest.aNamedProducersLostRecordIsNotCalledADuplicate`, and `ManyProducersTest.aNameThatHasExpiredBeginsAfreshThoughItsSegmentIsStillOpen`.

**Cost:** a named HTTP request waits for a Raft entry after its records. Once a successor has taken over from a producer that crashed, numbers before the successor's first are answered *unknown*, though they may be stored.
A revival may stop a named producer that has records under way, with `CONFLICT`. `NameClaim`, `MarkStored` and the vnode's snapshot changed for it.
