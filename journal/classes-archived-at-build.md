# Classes are archived at build time

**The problem.** A built dev cluster must serve within 5 s, and it is four cold JVMs. At cd94d28, from starting `bin/keel dev`
on an empty directory to `cluster.json`, it took 3.1 to 3.5 s on 32 cores, 5.2 to 6.2 s held to four, and 6.3 to 8.9 s held to
two. Every timing here is from a machine that was busy with other work, so compare only figures in the same row.

In one two-core run of 6.8 s, the brokers were listening after 3.7 s; founding took 0.9 s, elections 0.9 s, and settling the
leaders and the first HTTP answers 1.1 s. A broker's list of loaded classes had 7,200 lines. So the time goes to running
code for the first time, far more than to any timer of the protocol. The brokers already start side by side.

**Options**, three runs each, in seconds:

| Cores | No archive | Archive of every class in the jars | Archive of what a real run loaded |
|---|---|---|---|
| 4 | 7.3, 5.6, 5.3 | 4.1, 4.8, 3.3 | 3.4, 2.9, 3.6 |
| 2 | 6.8, 7.2, 5.8 | 4.3, 4.4, 4.3 | 3.8, 4.2, 4.2 |

Holding the brokers to the first compiler took two cores from 8.1, 8.9, 6.3 to 4.8, 4.1, 6.0. It was not kept, since people
will measure a dev cluster's speed, and it should be a real broker's.

**The choice** is the archive of every class. The trained one is a little better, but needs either a cluster started during
the build, with ports and a disk, or a list of classes in the repository that goes stale. Dumping took 6.9 s; leaving out three
jars that are hardly used shortens the list from 6,400 to 5,600. As built, four runs each, taken in turns:

| Cores | Without | With |
|---|---|---|
| 32 | 4.2 to 4.9 | 2.8 to 3.0 |
| 4 | 3.5 to 3.9 | 2.6 to 2.9 |
| 2 | 5.8 to 9.2 | 4.4 to 4.8 |

Maven makes the archive, not `bin/keel`, so that it is there after `bin/test` too. The JVM rejects an archive if a jar's time
has changed, so `bin/keel` now sets the jar's time back only when a source really was saved during the build.
