# 268. After a missed step of a token's replacement, gateways called valid tokens invalid

**Showed:** on real brokers, one had not been given the new bootstrap token. Once another used it, HTTP callers with valid tokens got 401 there. No record was lost or doubled.

**Found by:** a tester of the fix of 244.

**Cause:** the first broker refused the gateway's own secret, and the gateway passed that on as if it were about the caller's token.

**Fix:** a gateway's secret has an id of its own, and a broker that does not know it answers `UNAVAILABLE`, with the reason.

**Test:** `AuthenticatorTest.aGatewayWithAnotherBootstrapTokenIsToldToTryAgain`.

**Cost:** none.
