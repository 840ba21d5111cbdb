# 206. A wide topic whose segments kept rolling had no `latest`, no lag and no deletion

**Showed:** on three real brokers with no fault, and a topic of 1,024 ranges that rolled every 2 to 5 s. A read or a join from `latest`, and a group's description, failed with "A writer of the topic is being replaced".
On the simulator so did a start from a time and the check of a cursor, and a deletion never ended.

**Found by:** a tester of the core.

**Cause:** each of these began again with all the ranges if one was being sealed. So it needed an instant at which none was.

**Fix:** `ActiveRangeQuery` keeps the other ranges' answers, and turns to the sealed segment's successors. For `latest` and a lag their start is the answer. While a deletion waits for a seal, `SegmentSealer` begins no other in that topic.

**Test:** `RollingTopicTest`.

**Cost:** while a deletion waits for a stuck seal, the topic's other rolls and failovers wait too, for a second at each try. A request still fails, and is retried, if a single seal keeps it waiting for over a second.
