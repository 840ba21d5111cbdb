# 61. A broker with a missing or mistyped zone could not be removed

**Showed:** its removal from a cluster of one zone was refused with "nowhere to go", though three healthy brokers remained. If it died, its replicas were never rebuilt.

**Found by:** the reviewer of operations, for the first list.

**Cause:** the zone rule still gave the departing broker's zone a share, so the real zone admitted only two replicas. A dead one with a mistyped zone was also awaited, as a lost zone is.

**Fix:** a zone that the departing brokers leave empty has no share (`ZoneRule.whileDeparting`), and a departing broker is not awaited. With three named zones, the last broker of one is
still refused: Keel cannot tell a mistake from a zone. The refusal now says how to correct a zone.

**Test:** `StrayZoneTest`.

**Cost:** none.
