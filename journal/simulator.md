# A simulator whose disk calls block

**Problem.** A whole cluster must run on one thread from a seed, and a crash must be able to land between any two disk calls.
But disk calls block, and a Java method cannot be suspended halfway on one thread.

**Options.** Only the last was built (4b389c8), and nothing was timed against it.

- *A thread for each loop, run one at a time.* It gives true blocking, at the price of a hand-over for each task and thousands
  of threads for a large cluster.
- *A disk with callbacks.* It suits the simulator, and makes all of storage harder to read.
- *Disk calls that take no time.* A crash could then fall only between tasks, never between a write and its flush.
- *A task runs ahead of the world.* Each disk call moves its loop's own time on. What the task then sends or submits is planned
  for that time, and dropped if the process is dead by then. Its changes to the disk are made at once, each with a way to undo
  it, and a crash undoes those whose time had not come.

For that to be sound, nothing may act on a write that is later undone. So a disk serves one call at a time, reads included.
The cost in realism is that one loop's flush delays another's read. The trap is that a test's condition sees a task's changes to
*memory* early: to wait for a flush, have the task report through `Loop.execute`.

**Smaller choices.**

- A loop takes 1 to 20 µs to wake. Loops then race differently in each seed, work forms batches, and a task that submits itself
  for ever cannot stop the clock.
- A power cut draws the share to lose anew for each file, often all or none. A fixed coin would almost never lose just one
  sector of a long write.
- A machine that is back from a power cut closes an old connection only when a frame arrives on it, as TCP does.
- Using one loop's timers or connections from another fails the run, since on real threads it is a data race.

**Speed.** With 100-byte frames echoed round a ring, three runs on a shared machine gave 1.6 to 5.9 million frames a second
for 3 machines, and 1.4 to 2.2 million for 1,000.

**Not modelled.** Reads that fail, threads that race within one task, and the cost of computing, except as a fault.
