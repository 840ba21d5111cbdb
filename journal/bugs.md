# Bugs found

| What was wrong | How it was found | The test |
|---|---|---|
| Each side of a partition could found a cluster, though all the brokers had met. | Review; 25 seeds of 25 then failed | `FoundingTest.theTwoSidesOfAPartitionDoNotEachFoundACluster` |
| New brokers that met each other before their seed had answered could found a rival to its cluster. | Review; 25 seeds of 25 then failed | `FoundingTest.newcomersThatMeetEachOtherFirstDoNotFoundARivalToTheirSeed` |
| After an hour gossip forgot a founder that was down, and a second init made a second cluster. | Review | `FoundingTest.aFounderThatIsCutOffIsRememberedForLongerThanTheDead` |
