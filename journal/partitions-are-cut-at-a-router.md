# A partition is a blackhole on a router between namespaces

**The problem.** A `partition` must drop traffic between servers silently, both ways, while clients reach everyone. Brokers have
no fault switches, and Kafka must meet the same cut. On plain loopback nothing tells a broker's packets from a client's.

**Options.**

- *A relay between brokers* needs no root, but each system would need separate addresses for peers and clients, and the relay's
  own kernel would go on acknowledging what it dropped. Not tried.
- *nftables* would do, but is one more package to install. Not tried.
- *A blackhole route on the sender* is not silent. Tried by hand: `connect` failed at once with "Invalid argument", which would
  hand the system a failure detector that no real partition does.
- *A blackhole rule on a router*, in a namespace of its own between the servers' namespaces, drops a packet and tells nobody. It
  needs only iproute2, and a whole cut is one command in one place.

**The choice** is the last, and only for files that have a partition, so other runs pay for no extra hop. A cut counts as applied
only once a real call from each target to the other side has gone unanswered.

**A wrong guess.** The first version (201374c) gave the servers addresses in 10.213.0.0/16. Reading it again showed that a client
still retrying after the links had gone would follow the default route out of the machine. The addresses are now in
127.213.0.0 and above, with `route_localnet` set on our own links only, so such a call ends on loopback.

**Cleaning up.** Named namespaces outlive a `kill -9`. These have no names: each is held by a process that reads a pipe from the
JVM, and goes with it. Servers are started through `setpriv --pdeathsig KILL` for the same reason. After a `kill -9` only the
data directories are left.
