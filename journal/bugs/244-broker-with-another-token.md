# 244. A broker with another bootstrap token, or none, joined and led vnodes

**Showed:** on real brokers, one of four was started with the wrong token file, or without one. A caller with that token, or with none, then deleted the topics of its vnode. The sound brokers told valid tokens that they were not the cluster's.

**Found by:** a tester of the operator's tools.

**Cause:** nothing compared the brokers' tokens.

**Fix:** a broker greets others with a secret that it derives from its first bootstrap token. A broker that accepts no such token turns it away, and so does one that has none. The caller logs why, and is never ready.

**Test:** `OddBootstrapTokenTest`. `BootstrapReplacementTest` shows that the three rolling restarts still work.

**Cost:** a secret in each broker's greeting. A broker that misses a step of a token's replacement is turned away by those that are ahead of it, or they by it, until it has the file. It may still say that it is ready.
