# 253. A group's skip that held in some topics was called refused

**Showed:** on the simulator, with a token that administers one of a group's two topics. The skip failed as refused, which promises no effect, and the group then passed what was missing in that topic.

**Found by:** a developer, while fixing 236.

**Cause:** the client asks each topic, and reported the first failure as it was.

**Fix:** the outcome is unknown unless every topic has refused, and the message names the topics in which the skip holds.

**Test:** `PartialSkipTest`.

**Cost:** none. The skip is still not atomic across topics, and may be repeated.
