# 120. A broker that was cut off went on describing the cluster to a token that was revoked meanwhile

**Showed:** half a minute after the revocation, it still gave the token its view of the cluster. Promise S7 says that a revoked token stops working within seconds.
It served its status and metrics too, and described topics and groups where its side had a vnode's majority.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** revocations come by gossip, and the broker heard none. The mirror case was open too: a minority with the root's majority confirmed a revocation that the serving brokers could not hear.

**Fix:** a revocation is accepted only outside a minority, and a broker serves a revocable token only outside one (`Authenticator.doubtAbout`), on every protocol. It refuses too while its proof of a majority has expired, and from
its start until it has its cluster's view. Members' heartbeats still count. The bootstrap token cannot be revoked, and always works.
That left [the first seconds of a cut](152-revocation-at-a-cut.md).

Promise S8, that tokens work without the root's majority and after a power cut, holds wherever the brokers are no minority, which is wherever records can be written. A lone broker cannot tell dead peers from unreachable
ones that have revoked a token, so there one promise must yield, and it is S8.

**Test:** `TokenRevocationTest`: `noBrokerDescribesItsClusterToARevokedToken`, and the four after it. `AuthenticatorTest` for the gateways.

**Cost:** in a minority, the console, `keel cluster status` and `/metrics` need the bootstrap token, and nothing can be revoked. Another token gets only the metric that says so, which keeps the alert on a minority working (`HttpAuthorizerTest.aMinorityStillTellsAScraperThatItIsOne`). A client whose seeds are all in a minority learns no routes from them.
