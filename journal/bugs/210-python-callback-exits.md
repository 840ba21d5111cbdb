# 210. A Python callback that called `sys.exit` made `flush` and `close` hang

**Showed:** `close` had not returned after 70 s, and no later send was answered.

**Found by:** a tester of the clients.

**Cause:** a future catches only `Exception` from its callbacks, so `SystemExit` ended the producer's thread.

**Fix:** the producer catches the rest, and logs it.

**Test:** `test_a_callback_that_exits_does_not_stop_the_producer`, which `ClientScenariosIT` runs.

**Cost:** none.
