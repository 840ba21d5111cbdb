# 472. A Java consumer's commit failed with `NOT_OWNER` when its topic was made again

**Showed:** `GroupConsumer.commit` failed with `NOT_OWNER`, where it promises `UNKNOWN_MEMBER` for a lost session. The outcome was right, and nothing was lost or committed twice.

**Found by:** `simulate`, seed 9101117 at 4f2c9ab6.

**Cause:** A session ends when an assignment shows that one of its topics was made again. But `MemberSession` took that assignment first. A commit that was still being routed was then
resent under the new generation. It arrived before the leave had taken effect, and was judged as that of a live member that had lost its keys.

**Fix:** The session ends without taking the assignment. The commit is refused as stale, and fails like any other of an ended session.

**Test:** `RemadeTopicCommitTest`.

**Cost:** None.
