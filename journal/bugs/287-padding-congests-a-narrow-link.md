# 287. The padding of pings stalled brokers on very narrow links

**Showed:** on three real brokers, each limited to 700 kbit/s outbound for 15 s, with 40 records of 1 kB a second. In four runs the longest produce took 7 to 16 s, and live brokers counted as down. Nothing was lost, and no answer was wrong.
With one byte of padding it took 0.7 s at most, and so it did with full padding at 2 Mbit/s.

**Found by:** a tester of the fix of [249](249-mtu-black-hole.md), which caused it.

**Cause:** `MtuProbe` padded a ping to a full packet every 250 ms on each connection between brokers, and gossip every probe, however late the answers were. That is about 60 kB/s, and most of such a link.

**Fix:** while late answers have doubled a connection's timeouts, it pads one ping or probe in 2, 4 or 8 s. A black hole makes no answer late, so it is found as soon as before.
The same real brokers then waited 1.0 and 1.2 s at most, and none counted as down.

**Test:** `NarrowLinksTest`.

**Cost:** a black hole on a link that is also congested is found up to 8 s later, unless a large frame finds it first. Greetings are still always padded.
