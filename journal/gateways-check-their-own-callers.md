# Gateways check their own callers

**The problem.** HTTP, gRPC and Kafka's protocol reach the cluster through one client in each broker's process. Access tokens must hold for their callers as they do on Keel's own protocol.

**A client for each token** would have left all checks to the brokers. It was not built: each client has its own connections, routes and caches, so a broker's cost would grow with tokens times brokers.

**Chosen: the shared client has every right, and each gateway checks in memory.** The risk is an operation that nobody remembered to check. So an `HttpRoute` cannot be made without a `RouteAccess`,
and `ServiceBinder` takes an `RpcAccess` for each method but `Produce`, whose stream checks each request. `GatewayAccessIT` fails if a route, a method or a Kafka request has no row in its table.

- **A fetch names no topic.** Checking the records that it returns would give a forbidden caller an empty delivery, with a cursor. So `FetchOperation` checks the topics of the member's assignment before it reads.
- **A search's lag leaks through its order** and through the token of the next page, so it cannot be hidden afterwards. The query carries the visible topics to the vnodes.
- **A Kafka client never retries a failed authentication.** A token that gossip has not yet brought to this broker therefore closes the connection instead, and the client reconnects.
- **Producer names are not scoped by token.** That would stop one producer of a topic from suppressing another's records, but a resend under a new token would be stored twice.
- **The console sends a header, not a cookie,** so there is no credential for another site's request to borrow.
