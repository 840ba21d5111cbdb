# 249. One broker whose link dropped full-size packets stalled most topics for as long as that lasted

**Showed:** on five real brokers, with packets of over 1,400 bytes dropped to one of them or from it. Up to six topics of eight had no acknowledgment for the whole 40 s. Every broker said that it was ready, and the status could show no problem. Nothing was lost.

**Found by:** the tester who ran the outside checks.

**Cause:** a connection that carried a large frame fell silent and was given up, but its next greeting was small, and was answered at once. So were heartbeats, gossip and the check of a suspected writer. Nobody took the broker for down.

**Fix:** brokers pad their greetings, gossip's probes and some pings to a full packet, and the answers are padded alike (`MtuProbe`). The link then counts as cut: writers and leaders fail over, gossip finds the broker down, and it finds itself in a minority.
The same real brokers then waited at most 1.4 s in a first run, with the hole inbound or outbound, and the status named the broker as down.

[An inbound hole](283-inbound-hole-misses-two-seconds.md) still cost up to 3 s, for three reasons:

- The deaf broker, as a watcher, reported its peers to the client, which took that for a late answer and doubled its timeouts. A notice without records no longer stands for an echo.
- The client's small greeting was welcomed at once, which doubled them too. It is now padded after a silence.
- Only one ping in 0.5 s was padded, so a leader kept its followers for that much longer. It is now one in 0.25 s.

Of 1,200 runs with three or five brokers, one then waited over 2 s, for 2.03 s. In the slow runs that were traced, a writer's first `ConfirmActive` was waiting at the deaf leader.

The padding is 1,500 bytes. So a path between hosts with jumbo frames that carries 1,600 bytes but not 9,000 went unnoticed, and so did a hole between a client and a broker alone: see [298](298-packets-too-large-for-the-path.md).

**Test:** `MtuBlackHoleTest`, and `WatcherTest.soIsOneThatGoesDeaf`.

**Cost:** a new field in `Hello`, `Welcome`, `Ping` and `GossipMessage`. A broker sends and receives about 60 kB a second more, at any size of cluster, and 3 kB for each dial to another, as does a client that dials again after a silence. Such a broker is lost after `--lost-after`, like any that is cut off. A cluster whose links all drop full packets no longer forms.
A client behind a hole of its own takes 5 s, and not 2, to get over a short outage. On links of under 1 Mbit/s the padding stalled the brokers, which was [bug 287](287-padding-congests-a-narrow-link.md).
