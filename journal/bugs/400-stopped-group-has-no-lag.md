# 400. A group that missing records had stopped had a lag of 0

**Showed:** a group read one of ten records, and retention deleted the rest. Its members failed with `CURSOR_EXPIRED`, its lag was exactly 0, and its alert cleared. A group at a possible gap looked the same.

**Found by:** a trial as a new user.

**Cause:** a measurement began by moving the cursor over all that was missing.

**Fix:** it now asks what a member of that group would be told, at the cursor and wherever the search for its first record crosses a gap (`MissingRecords`). A refusal marks the lag as stopped and estimated, and adds the expired records.

**Test:** `TrueLagTest` and `OfflineRangeTest`.

**Cost:** a member that skips by itself counts as stopped until it commits.
