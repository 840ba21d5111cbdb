# 215. A few slow groups on a gateway kept other groups from some of their keys

**Showed:** eight groups that took minutes over a record held a gateway's read-ahead. A healthy member of another topic then got nothing from a range with a large batch, while its other keys flowed.

**Found by:** a tester of the fix of 188.

**Cause:** [that fix](188-readers-exhaust-the-heap.md) let a batch beyond the limits in only while a poll waited with no record. A member that works between polls, or polls without a wait, is never in that state.

**Fix:** each poll allows one such batch, whenever it arrives. So that those do not add up, past 256 MiB the readers that polled longest ago give up what they hold, and fetch it again at their next poll.

**Test:** `ReadAheadTest.aReaderThatWorksBetweenPollsGetsALargeRecordAmongSmallOnes`. `soManyThatEachCannotKeepOneBatchStillGetTheirRecords` guards the bound.

**Cost:** while slow readers hold the room, others get one large batch for each poll.
