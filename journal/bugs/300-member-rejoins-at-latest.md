# 300. After a recovery or a restore, a running member that had begun at `latest` skipped records

**Showed:** its group was lost with a vnode, or was younger than the backup. The member made it again, at the new end. 362 of 720 acknowledged records were never handled, and nobody was told.

**Found by:** a tester of the operator's tools.

**Cause:** a consumer whose session ends joins again with its first start, and `latest` was resolved anew.

**Fix:** all three clients mark such a join. If the group lacks the topic's cursor and the start is `latest`, the join fails with `NO_SUCH_GROUP`, and says what to do. No other start would be safe: the group may have lagged, or have been meant to leave older records alone. A caller of HTTP or of gRPC's stubs makes each join itself, and chooses its start.

**Test:** `RecoveryLossesTest.aMemberThatBeganAtLatestDoesNotMakeItsLostGroupAgainThere`, `GrpcApiIT`, and the Python and Node clients' own tests.

**Cost:** such a member stops until an operator has started its group. So does one whose group was deleted while it was away. Protocol: `again` in `Join` and `JoinRequest`.
