# 331. A broker that was starved or paused while it started died with a `NullPointerException`

**Showed:** on busy cores, an empty broker that replaced a lost one exited. Five pauses of 0.6 s at the right moment did it in three starts of four.

**Found by:** the outside check.

**Cause:** the health monitor began to tick while the broker's constructor was still reading files, and announced the stall to a control plane that did not exist yet.

**Fix:** it judges nothing until the broker is built.

**Test:** `HealthMonitorTest`. On the simulator a constructor takes no time, so only real brokers show the crash.

**Cost:** none.
