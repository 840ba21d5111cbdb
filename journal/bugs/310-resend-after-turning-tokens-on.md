# 310. A named producer's resend was stored twice across the restart that turns tokens on

**Showed:** sequence 0 was sent over HTTP without a token, and again with one. The topic had both.

**Found by:** a tester of the operator's tools.

**Cause:** a token's owner is part of its producers' identities, and no token could have those of a cluster without tokens.

**Fix:** one with `--owner '(none)'` has. As for any change of tokens, the operator must ask for that, and [the guide](../../docs/security.md) says when.

**Test:** `ProducerOwnershipTest.andAfterTheClusterHasTurnedTokensOn`.

**Cost:** over Keel's own protocol such a token can pose as any producer of the topics that it may write to, as every client could before. So it is for the changeover only.
