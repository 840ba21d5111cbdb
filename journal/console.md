# The console

An operator needs to see a topic's splits, merges and load over time, and the groups that lag most among 60,000. The HTTP API gave neither: it described a topic's present ranges,
listed all names at once (430 KB of topics and 1.75 MB of groups), and measured one group's lag for each request.

## Where the history comes from

| Option | Why not, or why |
|---|---|
| The browser samples while the page is open | It starts empty, so it cannot show what happened before an alert |
| The vnode's leader keeps its load reports | They are lost at each failover, cost memory for topics that nobody looks at, and omit ranges under 200 records a second, which is most of them |
| **Ask the replicas' time index** | Chosen. The records between two times are the difference of two seeks. It needs no new state, is exact, and costs nothing until someone looks |

`ActivityQuery` sends one `SeekEach` for each segment. It is bounded to 512 sealed segments and about 2,048 seeks, plus two for each segment. A seek may read a sorted file, so a replica makes a request's seeks one at a time.
The price is that the metadata has no time for a split: a segment is drawn up to its last record, and a segment with no records is not kept at all.

## Lists

Each vnode filters and sorts its own topics or groups, and sends its first page. The gateway merges those. A page is named by the last row's weight and name, so a deep page costs the same as the first.
With 512 vnodes and pages of 50, though, nearly all 20,000 topics still reach the gateway, since a vnode has only about 39. Only the browser's share is small.

Lag comes from the sampler that the [metrics](logs-and-metrics.md) already had, which now keeps each group's last sample. Sorting by the timestamp of the oldest uncommitted record would keep a stalled group on its page,
but would put an old sample of a healthy group above a fresh one of a lagging group. So the order is by sampled lag, and rows can move between pages.

## At the customer's counts

Both clusters had 20,000 topics and 60,000 groups, and next to no traffic. The 400 brokers ran on the simulator, in three zones with 512 vnodes, behind the real HTTP server. The machine was busy with other work,
so times are only indicative. [The raw results](results/README.md#the-console) have every step.

| Page | 3 real brokers: until shown, in three runs | 400 simulated: bytes fetched | elements | the browser's CPU time |
|---|---|---|---|---|
| Overview | 241 to 699 ms | 154,408 | 3,188 | 246 ms |
| Topics | 59 to 72 ms | 6,659 | 613 | 50 ms |
| Groups | 80 to 562 ms | 9,027 | 865 | 54 ms |
| A search of groups, with 200 ms of waiting for the next key | 255 to 263 ms | 2,152 | 266 | 61 ms |

The slower times are of requests that waited their 500 ms for a round of lag samples. At 400 brokers, the first search of groups measured all 60,000 in 78 ms of simulated time.
The console has not been opened on 400 real brokers, and its cost to a loaded cluster was not measured.

## What the screenshots showed

- A killed broker was named in a problem while its row still said "up": the problem used the root's ping, and the row used gossip. The API now gives both.
- Colours scaled to the highest rate made five records a second look like overload. The scale now reaches at least 500.
- The demo's first split was a few pixels at the edge of an empty five-minute chart. The default window now fits the records.
