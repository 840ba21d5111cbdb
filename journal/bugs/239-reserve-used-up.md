# 239. Full brokers can use up their own reserves, and then delete no topic

**Showed:** in `simulate`, seed 6000150 at 69bdf459, the one failure in 2,000. Every disk of four was full, all restarted, and 1,500 topics failed over. Two brokers then flushed nothing more, several vnodes had no leader, and a deletion failed for 90 s, to the run's end.
Seeds 6100200 and 6100850 at e1d4b1fd, two in 1,500, also stalled once every disk was full. Their reserves were not looked at.

**Found by:** the simulator.

**Cause:** known in part. Those two had no free byte, and 52 and 86 kB of reserve, where the others had 2 and 3 MB. What took it was not traced. One suspect is the fix of [183](183-elections-after-full-disks.md), whose larger releases any file may then use.

**Open:** without that fix's larger requests, two of the three seeds passed and one still stalled. That proves little, since any change gives a seed another run, and the fix was kept. Nothing else has been tried. The run's headroom was 4 MiB, far below a real broker's.

**Test:** `ExhaustedReserveTest` replays the seed, and is expected to fail. It needs a scripted scenario in its place. `FullClusterStallTest` is its control.

**Cost:** none.
