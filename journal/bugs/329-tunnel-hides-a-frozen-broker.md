# 329. A tunnel's relay hid a frozen broker from a gateway

**Showed:** a gateway had a tunnel to a broker, which then froze. Produces of 100 kB waited 2.7 to 8.1 s, against 0.6 s without a tunnel.

**Found by:** a tester of the fix of [280](280-gateways-stall-at-one-cut-link.md).

**Cause:** a broker that is slowly receiving a frame says so, lest it be taken for dead. A relay did that for a run of frames, and the gateway took it for the far broker's word.

**Fix:** a relay does so only while one frame has been arriving for 100 ms. If every frame takes that long, it still hides the far broker until the producer's window is full.

**Test:** `GatewayTunnelTest.butFramesThatReachTheRelayAreNoSignOfTheFarBrokersLife`.

**Cost:** none.
