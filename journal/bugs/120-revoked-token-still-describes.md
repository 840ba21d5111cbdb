# 120. A broker that is cut off goes on describing the cluster to a token that was revoked meanwhile

**Showed:** half a minute after the revocation, it still gave the token its view of the cluster. Promise S7 says that a revoked token stops working within seconds.
Such a broker takes no records and [delivers none](91-revoked-in-a-minority.md). It serves its status and metrics, and lists and describes topics and groups where its side has a vnode's majority.

**Cause:** revocations come by gossip, and the broker hears none.

**Open:** it cannot tell a revoked token from a good one, so the only fix is to refuse all but the bootstrap token while it is out of touch. That would blind the console, `keel cluster status` and Prometheus in just the outage
in which they are needed, and break promise S8, that tokens work after a power cut and without the root's majority. It was not tried.

**Test:** `TokenRevocationTest.noBrokerDescribesItsClusterToARevokedToken`, expected to fail. Its control has no cut.

**Cost:** none.
