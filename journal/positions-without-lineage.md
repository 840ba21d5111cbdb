# Positions, with no record of lineage

## The problem

A cursor must resume exactly after any number of splits and merges, and neither its size nor the time to resume may grow with
their number.

## What was built

The first plan had a reader walk down a lineage of ranges. It turned out that no lineage need be stored. A key's positions rise for
life, so the segments that cover it are ordered by their ends, and "what comes next" is simply the first of them that ends beyond
the cursor. A range exists only while it is active. Dead ranges are never dropped from the metadata, because they are never in it.
A segment that ended empty is dropped at once.

Two ways to find that segment were weighed on paper. A scan back from the newest costs as much as the history behind the cursor,
so reading 10,000 segments from the start would be quadratic. A list of segments for each stretch of keys copies a wide segment
into every stretch. `SealedSegmentIndex` instead hangs segments on a binary tree of key ranges, each node knowing the highest end below it.

One trap: after a merge, the next segment for the left half may be the merged one while the right half, at the same position,
still has records in its own. So the answer is worked out by key, not by segment. On the client the halves then arrive at the
merged segment one after the other, and `TopicFetcher` joins their streams. Left apart, they would keep a step in the cursor for ever.

## Numbers

`LongHistoryTest`, on the simulator, at a6f364a: random splits and merges among up to eight ranges, with 16 records after each.

| After | Cursor, one range | Requests to resume, new client | Simulated time to resume | Sealed segments |
|---|---|---|---|---|
| 100 changes | 38 characters | 4 | 2.8 ms | |
| 10,000 changes | 39 characters | 4 | 3.4 ms | 13,898 |
| retention has passed | | | | 0 |

The longest cursor on the way was 114 characters. The one more character is the position's own growth. The second resume is
slower by one connection, since its writer happened not to be its vnode's leader.

The first form of that test compared frames sent, and failed with 7 against 6 for the same reason. It now leaves out each
connection's greeting, and still demands equality.
