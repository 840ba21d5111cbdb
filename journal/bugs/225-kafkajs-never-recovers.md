# 225. After a long outage an idempotent KafkaJS producer never sent again

**Showed:** two of three brokers were down for 20 s. Twelve of twelve producers, with default settings and one send at a time, then failed every send on the healthy cluster.

**Found by:** a tester of the fix of [185](185-other-records-under-used-numbers.md).

**Cause:** KafkaJS gives a batch up after five retries, and its numbers to the next. The fix of 185 kept those numbers for the batch that was noted under them, and KafkaJS never begins a new epoch.

**Fix:** once a batch has kept others out for 10 s without being resent (`AbandonedBatches`), the vnode restarts the name at that number, in a new incarnation, whose numbers no writer has seen.
A listener notes and sends a batch in one incarnation only, so a stalled one cannot take the numbers back. The time decides only when to act: the name remembers what its last batches held, and one that does come again fails as *unknown*.

**Test:** `ReusedNumbersTest.theNumbersOfABatchThatIsGivenUpGoToTheNext` and `andThatBatchCannotTakeThemBack`.

**Cost:** sends fail for 10 s more after such an outage. At first the batch could be [stored twice](231-given-up-batch-stored-twice.md), and [late requests](235-late-requests-restart-a-name.md) could stop a producer.
The note's request and command, and a name's notes, changed their formats.
