# 144. A broker stayed in a minority for ever if the roster shrank while it was counting

**Showed:** three brokers of seven learned that the other four had been dropped. One that was counting just then went on refusing as a minority.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** `MinorityDetector` ignored a new roster during a count. That fell short by the old roster, and only an answer from a missing broker would have begun another.

**Fix:** a count that falls short is repeated if the roster has changed meanwhile.

**Test:** `ShrinkingRosterTest`.

**Cost:** none.
