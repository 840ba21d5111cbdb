# Can the stories fail?

`StormTest` runs traffic, members and readers under random kills, power cuts, pauses, partitions, splits and merges. It passed its first
2,000 seeds, at 719a81c, with no fix. That could mean that the broker was right, or that the test was blunt. So each of fourteen safety
rules was taken out of the code in turn, at a6f364a.

| Rule removed | Storm seeds of 100 that failed | Caught by a story in |
|---|---|---|
| a seal takes the longest reply | 66 | `SealingTest` |
| a successor inherits the producer table | 71 | `SealingTest`, `ReshapingTest` |
| only one boot writes a segment | 66 | `SealingTest`, `GroupsTest` |
| a merged range starts at the higher end | 8 | `CursorPropertiesTest`, `ReshapingTest` |
| a follower flushes before it answers | 0 | `SealingTest` |
| no batch overtakes another | 0 | `SealingTest` |
| a batch waits at the gate | 0 | `GroupsTest`, `ReshapingTest` |
| the coordinator's confirming round | 0 | `GroupsTest` |
| a cursor speaks only for keys held since | 0 | `GroupsTest` |
| a majority holds a segment before its end is committed | 0 | nothing |
| a fence is flushed before it is answered | 0 | nothing |
| a follower heeds its fence | 0 | nothing |
| readers see only what is committed | 0 | nothing |
| an active range goes only to the holder of all of it | 0 | nothing |

So the storm was blunt: it found four. Its clients are well behaved, its traffic is light, and other rules cover for a missing one. A
fenced follower tells the writer, for one, which then stops before the fence is ever tested. The last five now have a story each in
`FencingRulesTest`, which fails without the rule. The first story for "a majority holds" did not: its seal was held up by the cut itself.
It now picks a topic whose leader has no copy, and looks at the metadata instead of at the request.

The storm needs clients that keep old tokens, faults aimed at the steps of a seal, and slow disks, before its passing says much.
