# 298. A path that dropped only jumbo frames, or only a client's large packets, stalled produces unnoticed

**Showed:** on three real brokers with an MTU of 9,000, of which one's link dropped packets of over 4,000 bytes for 10 s. Four topics of six stalled until that ended, a member was expelled, and every broker said that it was ready. Nothing was lost.
A client's own hole was shown only on the simulator.

**Found by:** a developer, while fixing [249](249-mtu-black-hole.md), whose limits these were.

**Cause:** the padding that finds a black hole is 1,500 bytes, and passes a path that drops only jumbo frames. And a broker that only a client cannot reach stays the writer.

**Fix:** brokers, gateways and Java clients dial with TCP segments of at most 1,220 bytes, except over loopback (`TcpSegmentLimit`). That binds both ends, so no packet is over 1,280 bytes, and the usual holes of tunnels and of jumbo frames drop nothing. The same real brokers then waited 0.2 s at most, and so they did with a hole at 1,300 bytes.
The padding still finds a hole below that size. [Bug 299](299-black-holes-without-the-segment-limit.md) is what remains.

**Test:** `TcpSegmentLimitTest`.

**Cost:** a fifth more packets than plain Ethernet needs, and seven times as many as jumbo frames do. Framing and headers take 7% of the wire, and not 6% or 1%. No real network was measured. Between network namespaces on a busy machine, three runs of each build in turn acknowledged these MB/s:

| MTU | Segmentation offload | Before | After |
|---|---|---|---|
| 1,500 | on | 109, 162, 75 | 133, 90, 134 |
| 9,000 | on | 123, 170, 83 | 153, 75, 198 |
| 1,500 | off | 32, 33, 29 | 26, 35, 31 |
| 9,000 | off | 92, 147, 111 | 29, 26, 31 |

So with jumbo frames and no offload, throughput falls to about a quarter. The other rows are within the noise.
