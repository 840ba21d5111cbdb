# 287. The padding of pings stalls brokers on very narrow links

**Showed:** on three real brokers, each limited to 700 kbit/s outbound for 15 s, with 40 records of 1 kB a second. In four runs the longest produce took 7 to 16 s, and live brokers counted as down. Nothing was lost, and no answer was wrong.
With one byte of padding it took 0.7 s at most, and so it did with full padding at 2 Mbit/s.

**Found by:** a tester of the fix of [249](249-mtu-black-hole.md), which caused it.

**Cause:** `MtuProbe` pads a ping to a full packet every 250 ms on each connection between brokers, however late the echoes are. That is about 60 kB/s, and most of such a link.

**Open:** no fix was tried, for lack of time. The gap could grow while echoes are late. An earlier build with a gap of 500 ms still stalled for 4 to 5 s.
The padding stays, since without it a link that drops full packets stalls its broker's work unnoticed.

**Test:** `NarrowLinksTest`, which is expected to fail: each connection carries less than its padding alone. Its control has wider links. With one byte of padding both cases pass.

**Cost:** none.
