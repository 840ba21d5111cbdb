# 266. HTTP and gRPC ignored the rule for a republisher's names

**Showed:** a token with only `produce` could publish under a name that begins with `(orphans)-`, against the documents. It could not have republished records dropped.

**Found by:** a tester of the fix of 256.

**Cause:** a gateway gives every name to its caller's owner, and asks only for `produce`.

**Fix:** both refuse such names.

**Test:** `GatewayTest.aBadPublicationIsToldWhatIsWrong`. gRPC calls the same method.

**Cost:** none.
