# True lag

**Problem.** At 9e5c7478 lag was [0 for a stopped group](bugs/400-stopped-group-has-no-lag.md), [an eighth of the truth for a hot key](bugs/401-lag-of-a-hot-key.md), and named no topic.
[Abandoned groups hid a stalled one](bugs/402-abandoned-groups-hide-a-stalled-one.md). A broker measured 500 groups a scrape, so with 20,000 it came back to each every ten minutes.

## Counting

Positions count records exactly, but for a stretch of a segment that only some of its keys have passed.

| Option | Result |
|---|---|
| The keys' share of the stretch | 3,373 for 26,980 |
| A histogram of key hashes in each seal | Not built. It adds to the 30 bytes of every sealed segment, says nothing of a cursor in mid-segment, and stored segments have none |
| Scan the whole stretch | Not built. It is a segment or more for each measurement |
| **Up to 64 scans of 16 KiB, evenly spaced, which correct the share** | 26,940 for 26,940 on real brokers, and not estimated. Within 5% on stretches of 12 MB in `TrueLagTest` |

The scans correct the share, and do not replace it, since the share is exact where a whole range lags, and 64 samples of that would not be.

A wrong guess: 64 scans were meant to read 1 MiB. A test that expected an estimate for 6 MB got the exact count, because a store reads whole batches. With batches of 1 MiB a measurement could have read 64 MiB. A large batch now uses up several scans.

**Expired records** leave only positions. Those count them exactly in a range that was never split. Summing over today's ranges would count a parent once for each child, so the sum is over `minRanges` pieces, and is too low after splits.
A possible gap adds no record, but a stopped lag is at least 1, so that no program takes it for caught up.

**A topic that no member reads still counts.** Its consumers may have crashed while those of another topic run on, and the broker cannot tell that from a choice. It is named, and has the state `unread`.

## Which groups are named

A series for each of 60,000 groups is too many, and any bound can be filled. So the question is the order.

| Order | Fails when |
|---|---|
| Most lag | groups are abandoned |
| Groups with members first | a group's consumers have crashed, which looks just like abandonment |
| Least lag above a minute | a group that was days behind, or replays history, then stops |
| **By state, and in a state the latest to enter it** | over 40 enter one state on one broker within an alert's wait. Then 40 alerts fire, and `KeelGroupsUnnamed` |

When a group entered its state is not replicated. A new coordinator takes it from the lag, and so falls back on the third row. A group without members, whose lag is older than that of 40 abandoned ones, is then only counted and listed.

`stalled` compares the position of the oldest record between samples. Its timestamp would not do, since a burst has only one. Nor would the committed cursor, which moves while one member of eight is stuck.

**Checked** on three real brokers, with Prometheus and the shipped rules. Beside 200 abandoned groups, a stalled one, one without members and a stopped one each had its alert firing when looked at after four minutes.
`HiddenGroupTest` has 3,000 abandoned groups on three simulated brokers, and passed once with `-Dkeel.abandonedGroups=60000`.

**Cost.** A scrape begins a pass over all groups, at the rate that an open console already caused: 500 requests in 2 s. So a broker with over 500 groups now measures up to 7.5 times as much under Prometheus alone. The CPU that this takes was not measured.

## A topic's size

Only replicas know the size of an active segment. Producers and Kafka's metadata describe topics often, so the size has a request of its own, `MeasureSize`, and a description still asks no replica.
