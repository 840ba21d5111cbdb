# Access tokens

Anyone who reached a port could commit another customer's cursor. A `Subscribe` also named its own end, so it could read records that no majority had flushed.
Tokens had to work without the root's majority, be revoked within seconds, and cost nothing when they are off.

## Spreading the list

- **In the cluster map.** It is already on every disk. But each new token would raise the epoch, have every broker pull the whole map with all the tokens, and show the hashes to clients, which fetch the map too. Not built.
- **Asking the root**, with a cache. That puts the root on the path of a connection. Not built.
- **Chosen: a list of its own, in gossip's replies.** Tokens are numbered and never change, and revocations are one bit for each number. Both only grow, so copies merge in any order, and an old copy cannot bring a token back.
  A probe carries two counts, and its reply what the caller lacks: a page of new tokens, and the bits. The number is part of the secret, so a broker can tell a token that it has not heard of yet from a wrong one.

The first version used the saved list as soon as a broker started. `TokenRevocationTest` showed it serving a token that was revoked in its absence, since the startup rollback check can end before the first gossip. A broker now waits for one peer's counts.

## What a replica may believe

A replica does not know a sealed segment's topic or its end. It could ask the vnode, which would add a ReadIndex round to every stream of history. Instead `Locate`'s answer is signed, like an HDFS block access token, with an HMAC key derived from the bootstrap token.
The signature only states facts, so it needs no expiry: the right is checked against the connection's token each time.

The same review found two requests that took a segment on the client's word. `ReadOrphans` did not compare the tail's topic with the stored one, and `Locate` accepted complaints about any topic of the vnode.

## Gateways

A client for each token would multiply connections by tokens. So the gateways share one client with every right, and check their callers against the same `Authenticator`. The price is that each protocol has checks of its own, which `AccessMatrix` tests alike.

## What it costs

On 400 simulated brokers with 5,000 tokens of three rights each, a broker's file has 524 KB. Five revocations each took 1.1 to 1.3 simulated seconds, from the root's answer until every broker gossiped the new count ([raw result](results/access-tokens.txt)).

A change sends each broker the new tokens and the bits, which are one byte for every eight tokens ever made. Each broker then rebuilds its list in memory and rewrites the whole file, once for all the changes that came during the last write.
That suits thousands of tokens that change now and then, and not a token for each session. With tokens off, no message gains a byte and requests pass through no check.
