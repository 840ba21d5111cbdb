# 174. A member of over 32,000 ranges could not commit

**Showed:** by reading, and in the test below. A member of 32 topics with 1,024 ranges each would send a commit with more elements than a broker decodes, at every attempt.

**Found by:** a reviewer of the fixes.

**Cause:** the fix of [104](104-commit-from-the-future.md). A commit brought a signed end for every range of its cursor.

**Fix:** it brings 16,384 at most. The coordinator asks the topics about the rest.

**Test:** `SignedEndsTest`.

**Cost:** such a member's commits wait for those topics.
