# 200. A forged cursor could cover an offline range's unacknowledged records

**Showed:** a writer took a record, and lost both followers before it was acknowledged. A member's commit of a cursor that was made by hand, beyond that record, was ok. If the record is kept, the group never gets it.

**Found by:** a developer, while fixing 173.

**Cause:** since [173](173-offline-range-and-another-gateway.md) the surviving copy vouched for every position that it held. It does not know which of its last records were acknowledged.

**Fix:** a copy vouches for nothing. A member's cursor from a gateway carries its writers' [signed ends](104-commit-from-the-future.md) to the next gateway, and the topic's vnode accepts those for an offline range. So 173 stays fixed, also where the surviving copy lags.

**Test:** `SignedEndTest.anOfflineRange*`.

**Cost:** such a cursor is about 45 characters longer for each range in which it is ahead of the committed one, up to 1,024 ranges. This was not timed. Beyond those, an offline range holds up a member that has changed gateways, until it fetches with no cursor.
A new group cannot start from a cursor within an offline range's segment, as it cannot from `latest`. Format: a field of the cursor, and one of `CheckAcknowledged`.
