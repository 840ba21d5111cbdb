# 420: a new broker joined a cluster of 9e5c7478

**Fixed.** Both builds announced protocol version 1, though their Raft messages differ. On real brokers, the first step of a rolling upgrade stopped two of four topics, and their vnodes rolled a segment every 10 ms.
9e5c7478 also opened a directory that the new build had written, and then either served from it or crashed. A client of either build was told that no broker answers.

The protocol version is now 2, and a start rewrites the identity file as version 6, which 9e5c7478 refuses. Both sides log the mismatch, and a client names it.

Tests: `LaterBuildTest`, and `DataDirectoryTest.aStartClosesADirectoryOfVersion5ToTheBuildThatWroteIt`.
