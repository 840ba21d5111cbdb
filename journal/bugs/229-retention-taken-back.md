# 229. After a late rollback that took back retention, the witness refuses a topic's new segments

**Showed:** on the simulator, a minute after the witness of a [late rollback](109-rollback-without-a-witness.md) had returned, the topic's segments were still under-replicated. With one more of the three brokers stopped, it took no records.

**Found by:** a tester of the fixes of 109 and 180, by reading.

**Cause:** retention has a replica delete all of a topic's segments below a number, for good. Each new leader [skips a random count of numbers](180-witness-of-a-rollback-crashes.md), so the second history's can lie below the witness's limit. It then takes them for deleted.

**Open:** lowering the limit would revive the catalog's rows of segments whose data is gone. Numbers that rise with the term would avoid it, but leave too few bits for the chance that 180 relies on. Neither was built.
The status shows it. Starting the witness with an empty directory should end it, and so should enough changes of leader, for later segments; neither was tried.

**Test:** `AfterALateRollbackTest.aTopicWhoseRetentionWasTakenBackHasThreeReplicasAgain` is expected to fail.

**Cost:** none, since no fix is in the code.
