# 402. Abandoned groups hid a stalled one from the alerts

**Showed:** with 60 abandoned groups, a stalled one was in neither `/metrics` nor `keel group lag`.

**Found by:** a trial as a new user.

**Cause:** both showed only the groups with the oldest lag, and an abandoned group is older than any other.

**Fix:** groups have [states](../true-lag.md), each with places of its own, and the latest to stand still is named first.

**Test:** `HiddenGroupTest`, and `MonitoringIT` for the rules.

**Cost:** up to 2,850 series a broker, where there were 20.
