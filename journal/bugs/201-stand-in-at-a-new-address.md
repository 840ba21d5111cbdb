# 201. A restarted survivor never found empty stand-ins at new addresses

**Showed:** two of three machines were gone, and the third restarted. Empty brokers with the two ids started elsewhere, but `keel cluster recover root` failed for good. A restore in which one broker had no copy waited likewise.

**Found by:** a tester of the operator's tools.

**Cause:** the startup check learns of a new address only by gossip, which ignored a sender without a cluster. That sender gets a cluster only from a broker that has passed the check.

**Fix:** until it has passed, a broker notes a sender without a cluster that has the id of an absent peer. It takes none of that sender's rumors.

**Test:** `StandInElsewhereTest`.

**Cost:** none.
