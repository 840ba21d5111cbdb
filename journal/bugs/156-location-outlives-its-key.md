# 156. A reader that slept through the replacement of the bootstrap token was refused

**Showed:** its next poll failed with `FORBIDDEN`: "The segment's location has no valid signature". Promise S8 says that three rolling restarts replace the token.

**Found by:** a reviewer of the fixes of security.

**Cause:** a reader whose buffer is full keeps the locations of the segments that follow. They were signed with a key derived from the old token.

**Fix:** when a kept location is refused, the reader looks it up again. A token that really lacks the right is refused there.

**Test:** `BootstrapReplacementTest`.

**Cost:** none.
