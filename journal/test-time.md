# How long the tests take, and where they pass

**Problem.** `bin/test` took over 12 of its 15 minutes on 32 cores, and had never run on JDK 21 or on 2 cores. [The raw times](results/test-times.txt) are of one run each.

## The critical path

The modules before `lab` took about 145 s, and `lab` 596 s. Of that, 450 s were the process tests: 902 s of classes, two at a time. They mostly wait for timeouts and for JVMs to start.

- **Chosen: one cluster for each six cores, the longest class first.** At five, the 902 s need 180 s, which is more than the longest class. That predicts about 8 minutes; it is not a measurement.
  Surefire orders classes only by a file of its own earlier times, so `bin/test` writes that file from `lab/slow-tests.txt`.
- **Not chosen: unit tests beside the process tests.** It might save 100 s, but puts simulations that use whole cores beside brokers that suspect a peer after 100 ms.
- **Not chosen: more shared clusters.** The long classes kill their brokers, and the short ones would save seconds.

## What the other machines showed

All three runs shared their cores with other work, at load averages of up to 180 on 32 cores, so their times are upper bounds.

- **JDK 21 could not compile with the checks on**: one Error Prone check crashes its javac. With that check off, fdffcb9f passed from a fresh clone, on Debian 13.
- **On 2 cores, 20eda643 took 60 minutes, and two tests failed.** One had found [a bug](bugs.md) in `keel consume`. 
  d3779ffc took 89 minutes on two cores of its own. Five classes failed there, all on a warning of Netty's about the test namespace, which had no hardware address. They passed on the same cores once it had one.
- **The other was `ManyStreamsIT`, which also failed in the first run on JDK 21.** Both times a join timed out after 9 s, with the brokers short of processor time. Why joins stall for so long was not found.
  It now runs with no other cluster beside it. On 2 cores with a raised priority, which kept other work off them, it passed once.
