# How a waiting reader learns of a silent broker

## The problem

A reader with an open stream sends nothing, so a paused broker looks the same as a quiet topic. The reader must tell them apart within a second, and there are 80,000 readers.
[Watchers](failure-detector.md) were chosen for that by arithmetic. This compares them with two rivals.

| Design | How |
|---|---|
| Watchers | Two brokers ping each broker. A client subscribes at one of them, and pings only after a bad report |
| Keep-alives | A broker sends a frame on each connection that has streams and has been quiet for 0.4 s. The client pings after 0.6 s of silence, and gives up after 0.9 s |
| Pings | The client pings after 0.4 s of silence, and gives up after 0.9 s |

The rivals were built in 7cf41209, where `-Dkeel.readerLiveness` chooses one, and removed in e1a3d41f. In both, clients use no watcher at all. Brokers use them in all three.

## What was measured

`keel-lab scale`, with 10 topics and 50 clients for each broker, and 7.5 records a second in each topic ([raw](results/scale/waiting-readers.csv)). One broker in a hundred, and at least one, is paused for 4 s.
Frames are those sent in a second, by one broker and its share of the clients. Idle figures are of one seed, 40 s after the members joined. The others are of three seeds at 12 brokers, and two at 400.

| | Brokers | Watchers | Keep-alives | Pings |
|---|---|---|---|---|
| Longest wait at a pause, ms | 12 | **607 to 651** | 911 to 923 | 911 to 919 |
| | 400 | 1,127 and 1,223 | 1,183 and 1,191 | 1,151 and 1,215 |
| Frames when idle | 12 | **202** | 334 | 450 |
| | 400 | **198** | 333 | 453 |
| Share of a core when idle | 400 | **3.2%** | 4.5% | 5.8% |
| Frames under load | 400 | **1,280** | 1,330 | 1,410 |
| A broker's connections when idle | 12 | 144 | **96** | **96** |
| | 400 | 157 | **97** | **97** |
| A broker's connections under load | 12 | 275 | **215** | 217 |
| | 400 | 422 | **343** | 344 |
| Dials in the first 7 s | 12 | 3,100 | **2,400** | **2,400** |
| | 400 | 133,000 | **102,000** | **102,000** |
| Dials during the pause | 12 | 533 to 581 | 356 to 366 | **304 to 366** |
| | 400 | 2,992 and 3,351 | 2,278 and 2,676 | **2,223 and 2,548** |

Where ten producers or members share a client, at 12 brokers, the waits are the same, and watchers cost almost no further connection or dial, since a client is connected to most brokers anyway.

## The choice

**Watchers stay.** The stall ranks first, and they shorten it by 0.3 s in a small cluster. They also send 40% fewer frames when idle than the best rival, and [the idle cost](idle-cost.md) is already at its target.

It is closer than the arithmetic said. Keep-alives need a fifth fewer connections under load, and a quarter fewer dials. They need no subscriptions, and a reader would notice in 0.9 s that its own path has failed, where it now takes 5 s.
If connections ever become the limit, keep-alives are the design to return to.

## Wrong guesses

- That watchers would shorten the longest wait at any size. At 400 brokers the three designs are level. Why was not found.
- That the rivals would cost much under load. At 7.5 records a second, the records are nearly all the keep-alives that are needed.
