# The HTTP API keeps nothing between requests

**Problem.** Any broker must serve any request, and a script may send each one to another broker. A request also holds many
records but gets one answer, which must say `refused` only if none of them was stored.

**Reads and fetches.** Each makes a reader of its own from the caller's cursor, and closes it when it is answered or its
connection drops (4939153). That costs a look-up and a subscription for each request, and discards what was sent ahead. Keeping
readers between requests, found again by their cursors, would save both. It was not built or timed: batches that a member
had been sent ahead were confirmed before its next fetch arrived, so they could not be released anyway.

The one thing kept is a cache of [positions known to be acknowledged](what-a-commit-covers.md), which no answer depends on.

**Publishing.** Three choices were weighed by reading the client; none was timed.

- *A new anonymous producer for each request.* Every range would remember each one for a day.
- *One producer for everything.* It remembers each topic name ever tried, so a caller could fill the memory with names.
- *One shared producer, replaced after 50,000 names*, and a short-lived one for each request that names itself, whose
  identity is its name. This is what was built.

The shared producer's own buffer is unbounded, since a full one refuses record by record, and could turn away half of a
request. The gateway weighs the whole request instead, and checks every size, before it sends any.

**What failed.** The client's poll was bounded only in records, so one answer could hold all that a thousand ranges had
sent ahead; it now stops at 4 MiB (1f86564). A fetch whose caller had gone went on counting as that member's heartbeat; it can now be
cancelled. And a test with 1,000 pipelined requests found that Netty's codec hangs up, unanswered, beyond 128. The
gateway stops reading while requests wait, so that limit was raised above what one read can bring.
