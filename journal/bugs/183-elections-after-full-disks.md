# 183. After every disk has been full, reads can time out for minutes

**Showed:** in `simulate`, seed 3000400 at 4b158c97, on three brokers with slow disks. After `FullClusterCheck` the audit's reads timed out for two minutes. An earlier build had stalled there for 50 s, and the read was then allowed to retry.

**Cause:** not found. Some 1,500 topics were failing over, and the vnodes held about 80 elections meanwhile, though no broker was down.

**Open:** no fix has been tried.

**Test:** `FullClusterStallTest` replays the seed, and is expected to fail. It needs a scripted scenario in its place. `SimulationTest`'s own seeds that fill every disk are its control.

**Cost:** none.
