# 88. Every user of the host could read a broker's records

**Showed:** Found by reading.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** The data directory and its files took the process's umask.

**Fix:** A new directory has mode 0700, and every new file 0600. The systemd unit says the same.

**Test:** `RealDiskTest.onlyItsOwnerMayReadANewDirectoryAndItsFiles`.

**Cost:** a backup must run as the broker's user, or as root.
