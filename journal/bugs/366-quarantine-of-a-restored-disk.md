# 366. The quarantine of a restored disk cost a replica that the restart rule had saved

**Showed:** on the simulator. A disk was restored while its witness was away, and was admitted again. The witness returned, and the disk was quarantined with all that it had taken since.
And with one broker of three gone, a restored disk and a starting witness waited for each other for good, even after `give-up`.

**Found by:** tests of the restart rule.

**Cause:** the startup check still treated a disk that is behind as lost.

**Fix:** such a disk passes, unless half are behind. If it had continued its tenure, it begins a new one. A given-up broker is no longer awaited. A witness forgets a rollback once it has found most disks sound since, or single restores would add up to half. A restored disk drops its own old watermarks of its peers.

The audit of tails took such a disk for a doubtful witness of later seals, and listed false tails. A tenure's count now dates it, and the audit ignores the watermarks from before it.

Forgetting after 30 s was tried first. In 6 of 400 simulated runs a second restore came sooner, and a broker stopped.

To quarantine only at the first start would not be enough: with a third broker down, that still turns a wait into a recovery.

**Test:** `DiskRestoredAloneTest` and `RolledBackDiskTest`.

**Cost:** a witness that returns late can cause one needless new tenure.
