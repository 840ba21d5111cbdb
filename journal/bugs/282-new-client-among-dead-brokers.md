# 282. A new client waited 3 s while three of nine brokers were down

**Showed:** on the simulator, a new producer's first records waited 2.9 s, five seconds after the three had died. No answer was wrong.

**Found by:** a test of the root's loss, once other fixes had changed its run.

**Cause:** the client tried three dead seeds, which took 1 s. It then left the seed that had answered, and put its next two questions to brokers that it had only heard of, which were the same three.

**Fix:** if its first seed was silent, a client keeps to the one that answered until it is connected to some broker.

**Test:** `RootLossTest.newClientsMakeTopicsAndGroupsThatOutliveARestartOfEveryBroker`.

**Cost:** while seeds are down, the others get a few more questions from each new client.
