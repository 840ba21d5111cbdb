# When ranges split and merge

## The problem

Nobody chooses a number of ranges, so Keel must: soon enough to help, without flapping, and at no cost for the many topics that are
always quiet.

## What was built

`SplitMergePolicy` is a pure function. `LoadHistory` gives it what a leader has lately heard, none of which is replicated. Writers report once a
second, and only the segments above a tenth of a full load, so silence means quiet.

- **A full load is 2,000 records or 2 MiB a second.** The first guess was 10,000 and 8 MiB, from what a writer can carry. But then a
  typical topic, at 75 a second, could grow a hundredfold and stay on one broker. The low threshold needs a cap, or a firehose would be
  cut into hundreds of ranges with tiny batches: load alone splits no further than four ranges a broker. Both numbers are reasoned,
  not compared by measurement.
- **A hot key is discounted, not detected.** A majority vote, two words for each segment, gives the busiest key's lead over all the others.
  A range splits only if it is still full without that lead. So a hot key is cut free of a busy crowd, and then left alone.
- **The member says that it lags.** The first plan was for the serving broker to say so when it has a batch confirmed. But a slow
  member's window is full, so it is sent nothing and nothing is confirmed: the slower it was, the less anyone would hear. The other way,
  for the coordinator to measure, polls every group that has a spare member. So a member reports when it is handed records two seconds
  old with more waiting. Clocks may differ, but a wrong report costs only a split.
- **A merged range inherits its halves' quiet.** Otherwise eight ranges would need three full waits of 45 s to become one.

## Numbers

`SelfSizingIT`, three real brokers on one 32-core machine, one run, at 307dff8.

| | |
|---|---|
| From 100 to 10,000 records a second, until ranges are written on all three brokers | 6.1 s |
| Back to 100, until there is one range | 51 s |
| The pause of a split, at 1,500 records a second: median, p99, longest of 200 | 8.7, 25.1, 74.8 ms |

A split's pause is taken as the longest that any record waited for its acknowledgment, of those due from the request until 50 ms after
its answer. So it includes an ordinary flush.

## What is left

A forced split of a quiet topic is merged again after 45 s, unless `minRanges` or a group's members need it. A topic that has more than
one range and a group of more than one member costs a message every ten seconds, to keep it from being merged.
