# 153. Any token stalled a broker by asking for the cluster's view over and over

**Showed:** one connection to each of three real brokers pipelined `View`, with a token that could only describe one topic. In 15 s a tenant's reader got 3,282 of 30,000 records, and 1,097 of its 1,500 HTTP calls timed out.

**Found by:** a reviewer of the fixes of security.

**Cause:** the request has a few bytes and passed no queue, so a connection could have 250,000 in progress. The data loop encoded each answer, even once the connection was closed.
`GetRoutes` passed no queue either, and a flood of it failed 136 of 1,000 HTTP calls. A vnode's listing or search did pass a queue, but weighed the same whatever the vnode held. It is a sibling of [73](73-fan-out.md).

**Fix:** the data loop admits eight requests with long answers in a turn, fairly among connections. On the control loop a request about a whole vnode weighs its topics and groups, and questions about routes have a fair queue. A closed connection's answers are dropped.

**Test:** `DescriptionFloodTest`.

**What remains:** any flood of tiny requests with a valid token, even forbidden ones, fills the 40 MiB that an I/O thread reads ahead. On a busy machine that delayed the broker's other clients by up to 3 s, and failed no call.

**Cost:** a client that asks for thousands of descriptions at once may get `OVERLOADED`, which libraries retry.
