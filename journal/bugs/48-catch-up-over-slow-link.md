# 48. Over a slow link, a Raft follower was flooded with copies and never caught up

**Showed:** at 150 KB/s, vnodes stayed under-replicated for ten minutes after a restart of 8 s, with 31 MB queued.

**Found by:** the reviewer of Raft and membership, for the first list.

**Cause:** the leader sent an unanswered batch again every 100 ms. Each copy delayed the answer to the next.

**Fix:** one batch is in flight to a follower (MicroRaft's patch 27). When the back-off ends, an empty request goes. An answer to it, or to the batch, lets the next batch go.

**Test:** `CatchUpOverSlowLinkTest`, and `CatchUpTest.aBatchThatIsSlowToArriveIsSentOnce`.

**Cost:** a batch that was really lost is sent again one round trip later.
