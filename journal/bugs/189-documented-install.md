# 189. A broker that was installed as the guide says did not start

**Showed:** with the shipped `broker.conf` and the guide's certificates, it exited: its certificate did not name its IP address.

**Found by:** a tester of the operator's tools.

**Cause:** the file had no `advertise`, so the broker advertised its interface's address. `ReleaseIT` overrode the addresses, which hid that.

**Fix:** the file advertises the host's name.

**Test:** `DocumentsTest.theShippedFlagsAdvertiseAHostThatHasACertificate`.

**Cost:** none.
