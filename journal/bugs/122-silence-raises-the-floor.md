# 122. A named producer that was silent for two hours could no longer be repeated from its start

**Showed:** a producer sent number 0, and number 1 three hours later. A successor that began at 0 was told *unknown*, though nothing had been skipped. The fix of [84](84-skipped-numbers-acknowledged.md) caused it.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** after two hours a producer claims its name again, at its next number. It had not reported its last minute's records, so the claim seemed to skip them, and raised the floor.

**Fix:** it reports first. If that report is lost, the floor still rises, which is safe.

**Test:** `SkippedNumbersTest.soMayOneThatWasSilentForHours`.

**Cost:** none.
