# Relaying around a broken link

**The problem.** Brokers called a vnode's leader only directly. With the link between two brokers cut and the third
reaching both, every majority stands and pre-vote keeps each leader in place, so nothing fails over. A writer cut off
from a coordinator could have no batch confirmed, and a coordinator cut off from a topic's leader could admit nobody,
for as long as the cut lasted. `PartialPartitionTest` showed both.

**Considered, and not built.** Having the writer give up its segment would disturb producers that are well, and would
not help a join. Having the leader step down would only move the cut to another pair.

**Chosen.** A route that cannot reach the leader asks a replica who leads, as before. If that replica still follows the
same leader, calls go through it, one hop and one attempt each, until the direct link is back or an attempt fails. The
leader's ReadIndex round still begins after the request arrives, so no answer rests on the relay. Clients do not relay, but [gateways tunnel](bugs/280-gateways-stall-at-one-cut-link.md).
