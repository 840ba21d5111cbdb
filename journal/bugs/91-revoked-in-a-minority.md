# 91. A broker in a minority delivered records to a revoked token

**Showed:** It was an admitted limit.

**Found by:** the authors of the documents, which admitted it.

**Cause:** Revocations come by gossip, and a broker that heard none went on serving its copies to readers that knew their locations.

**Fix:** With access tokens, a broker ends every stream once it is in a minority. It opens none then, or while its proof of a majority has expired. That it still described the cluster is [bug 120](120-revoked-token-still-describes.md).

**Test:** `TokenRevocationTest.aBrokerThatIsCutOffDeliversNoRecordsToATokenThatMayHaveBeenRevoked`.

**Cost:** with access tokens, a minority serves no records, even those acknowledged earlier.
