# 208. A writer with a slow network kept its segments, and their records timed out

**Showed:** on the simulator, with five brokers. The writer's links to the others carried 50 kB/s, and its producer sent 200. It was never silent, so nothing failed over, and sends timed out for as long as that lasted.

**Found by:** a developer, while settling the admitted limits.

**Cause:** a broker called itself degraded only for stalls and slow fsyncs.

**Fix:** it also does while two of its followers have taken over a second to answer, and none has been prompt. Its segments then move, and in that run the longest wait was 5.6 s. As before, that is ignored if over a third of the brokers are slow.

**Test:** `SlowWriterTest`.

**Cost:** a writer whose only two busy followers both have stuck disks is taken for degraded, and its work moves. A broker that writes nothing cannot tell that its network is still slow. So it takes new segments again after about 12 s, and those may wait some seconds before they move.
