# 87. A broker that dialled did not check that its peer was a broker

**Showed:** Found by reading. Another service of the same CA, at the address of a broker that is down, was sent the preamble, and so would get Raft and records.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** Only the listening end looked for the URI `keel://broker`.

**Fix:** `TlsDialer` looks for it too, when a broker dials.

**Test:** `TlsListenerTest.aBrokerSendsNothingToAnotherServiceOfItsCa`.

**Cost:** none.
