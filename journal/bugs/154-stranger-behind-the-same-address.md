# 154. A stranger behind the same address kept a client with a token out

**Showed:** connections without a token filled the HTTP listener, and a caller with a valid token was then closed, since its address had the most. Another token's connections did the same.
And HTTP kept a connection that it had refused with 401 for five minutes, though SECURITY.md says that every listener soon closes one.

**Found by:** a reviewer of the fixes of security.

**Cause:** on HTTP, gRPC and Kafka the first well-formed message earned a client's place. On every listener, places were shared out by address alone.

**Fix:** only a valid token earns a place. A probe's connection stays half-open, without a deadline, until another needs its place. Clients are counted by address and token together. A 401 closes its connection.

**Test:** `HttpAuthorizerTest`: `othersBehindTheSameAddressCannotKeepATokenOut` and `aConnectionThatIsRefusedForWantOfATokenIsClosed`.

**Cost:** with tokens on, a gRPC listener keeps at most 4,096 connections that have made no call yet.
