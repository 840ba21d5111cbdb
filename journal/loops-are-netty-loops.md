# A loop is a Netty event loop

**Problem.** Keel carries many small streams, so batching has to come from the loop: handle all that is ready, run what
was deferred, and write once to each peer. A delivery crosses several connections, and each hand-off between threads on
the way is a queue and a wake-up.

**Options.** Only the last was built (4de3867), and nothing was timed against it.

- *Netty's threads for sockets, and Keel's own for logic.* Two hand-offs for each hop.
- *Netty's loop as it comes, with its end-of-iteration hook.* It runs tasks for as long as they keep coming, up to a time
  limit. With a long limit, busy tasks starve the sockets and the deferred work; with a short one, deferred work runs
  before tasks that were already waiting.
- *Netty's loop with one method overridden* (`TurnBasedEventLoop`). A turn is the ready sockets, the tasks then waiting, the due
  timers, the deferred tasks and the writes. This rests on a protected method of Netty's; `RealLoopTest` checks the order.

**Planes share a port.** A listener on a loop of its own reads a preamble of six bytes and moves the socket to that plane's
loop. An operator has one address for each broker, and a busy data loop delays no control connection.

**What failed.** The tests on real sockets found two mistakes in that move. Frames that came with the preamble were
handled before the connection had its socket, so an answer followed by a close was lost. And the move assumed that nothing
is read while reading is switched off, but epoll drains and closes a socket whose peer has hung up, and Netty then empties
its pipeline; such a peer's frames were dropped.

**Bounds.** A connection is read for at most 256 KiB in a turn. Room for a frame is at most twice what has arrived of it.
A connection with more than 256 MiB unsent is closed, as a last resort behind the senders' own windows.
