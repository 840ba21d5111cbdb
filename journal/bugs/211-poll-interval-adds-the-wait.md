# 211. In Python and Node, a hung member kept its keys for its last poll's whole wait too

**Showed:** with an interval of 3 s, a member whose `poll(wait=60)` had returned at once was expelled after 73 s, and not 14.

**Found by:** a tester of the clients.

**Cause:** heartbeats were allowed for the wait and the interval from the poll's start.

**Fix:** the interval counts from the poll's end.

**Test:** one in each client, on the poll interval, which `ClientScenariosIT` runs.

**Cost:** none.
