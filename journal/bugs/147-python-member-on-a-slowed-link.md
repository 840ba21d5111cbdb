# 147. A Python member whose link turned slow was expelled at every large batch

**Showed:** in `checks/clients --faults slow_link --seconds 45`, seed 310808: at 256 kbit/s a member got nothing for 65 s. With the default settings, records of 5 KB and 1 Mbit/s, one was expelled five times in two minutes,
and got a third of what Node's did. Each expulsion rebalances its group. A link that is slow from the start does not show it.

**Found by:** the tester who ran the outside checks.

**Cause:** a member sent a heartbeat only once the last had been answered, and that answer waited behind the delivery on the same connection. The buffers that grew on the fast link hold over 10 s of data.
The delivery itself succeeds and is then dropped, so `Pace` does not shrink the next. Node's window of 128 KiB spares it.

**Fix:** while a heartbeat is unanswered, the member sends a further one each second, and neither awaits nor retries it. Node has no such gap, since it moves a slow stream to a connection of its own.

**Test:** `test_heartbeats_go_on_while_their_answers_wait_behind_a_delivery` in `test_progress.py`.

**Cost:** a short-lived thread for each heartbeat.
