# 324. Kafka's Java producer 2.0 was stranded when its leader and its only seed were dead

**Showed:** on five real brokers. One was killed, and 35 s later another. Two producers that had these as their seed and their leader got no acknowledgment in the 40 s that followed.

**Found by:** a tester of the fix of [274](274-kafkajs-resend-under-new-numbers.md), which caused it.

**Cause:** that release asks for metadata in the same version as KafkaJS, and so was told of one seed, dead or alive. Unlike KafkaJS it never goes back to `bootstrap.servers`.

**Fix:** the largest minority of the listeners never leads such a client, and up to three of those are its seeds, live ones first. So it knows of four listeners, or of a majority of an odd number up to seven, and any minority leaves it a leader.

**Test:** `KafkaJsFailoverTest.noMinorityOfTheListenersIsAllThatItKnows`.

**Cost:** such a client has no leader if over half of the listeners are down, and they are those that may lead it. With four listeners it knows only two, and with two only its leader.
