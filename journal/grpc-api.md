# The gRPC API

**Problem.** Only Java had a client. The native protocol makes a client route, deduplicate and follow streams, which is too much to write again for each language.

**Decision.** A broker serves gRPC on top of the Java client, as it does HTTP. The caller keeps the token, the cursor and the sequence numbers, so any broker
serves any call, and a client fails over by sending the same request elsewhere. A member that lived in the gateway would have made the clients smaller, but its
keys would wait out a session timeout whenever that broker died.

**Consume is pulled, not pushed.** A waiting fetch counts as a heartbeat. A gateway that fetched for as long as flow control allowed would keep a frozen member
of a quiet topic alive. So each delivery needs a request, and requests may be pipelined.

**A wrong guess.** I expected the HTTP gateway's stateless fetch to be fast enough. It opens the member's streams, returns the first batches, and drops what was read
ahead. A Java member committed about 15,000 records a second that way. With `FetchSession`, a fetch that carries on from the last takes over its streams, and the
member kept up with its producer: 76,000 a second on cold brokers and 117,000 on warm ones. Python's member went from 29,000 to 105,000. The machine was overloaded
throughout ([raw results](results/grpc-throughput.txt)). Each fetch still has the coordinator check its token first, and `simulate`'s members with tokens use the same path.

**Memory.** Flow control does not bound a message that has partly arrived, since gRPC buffers it until it is whole. `TransferLimits` charges those bytes to a budget.
No test exhausts that budget yet. A produce request's records are counted before it is parsed, because two bytes on the wire make a whole object.
