# 162. A search by time stepped over damage if its copy was deleted meanwhile

**Showed:** it answered with a later position than that of the first record of the time. If the copy was only surplus, the segment lives on, and a reader would start beyond that record.

**Found by:** a reviewer of the fixes of storage.

**Cause:** a search was refused if its copy had a new version afterwards. A deleted copy gets none.

**Fix:** the search itself fails if it met damage.

**Test:** `DamageTest.norIfTheCopyIsDeletedMeanwhile`.

**Cost:** none.
