# 299. Off Linux for x86-64, some paths that drop large packets still stall produces unnoticed

**Showed:** on the simulator. A record of 20 kB had no acknowledgment in 10 s, when its writer's link dropped packets of over 4,000 bytes, or only the client's of over 1,400. Nothing is lost, and no answer is wrong.

**Found by:** a developer, while fixing [298](298-packets-too-large-for-the-path.md).

**Cause:** that fix limits TCP's segments with an option that the JDK's sockets lack, and Keel ships Netty's native transport only for Linux on x86-64. A process that dials from another platform sends and asks for full packets.
On any platform, so does a client of a gateway, and a client's own path that carries less than 1,280 bytes stalls it too.

**Open:** no further fix was built. Listeners could announce the limit too, which would cover any client of a broker on that platform. Padding to 9,000 bytes would find the jumbo frames' hole, at six times the traffic that caused [287](287-padding-congests-a-narrow-link.md).
Lower the interface's MTU, or on Linux set `net.ipv4.tcp_mtu_probing=1`.

**Test:** `UnnoticedBlackHoleTest`, which is expected to fail. Its control has a hole that the padding finds.

**Cost:** none.
