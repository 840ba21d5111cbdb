# Routes, and when to suspect

## The problem

Failover must be quick, and a failure must not become a storm of retries. Brokers need the same routing as clients, to reach
coordinators and topics' vnodes, so it lives in `runtime.rpc` and serves both.

## What was built

A `PeerConnection` is one connection to one broker, named by its disk, so that a wiped broker at the same address cannot answer. Calls wait
until the greeting is answered, which costs a round trip once and makes a failure to connect a certain refusal. A link that is down
refuses at once and redials by itself, so ten thousand calls to a dead broker cost one timeout.

Silence is counted in ticks of the listener's own loop, not read from a clock. A process that wakes from a pause has had no ticks, so
it reads what has queued up before it blames anyone. Only a link that expects something is checked: 0.6 s between brokers, and 0.9 s
from clients, which are many. These figures are first guesses, not tuned.

Part of a frame is a sign of life too. A caller's own ping is stuck behind a large frame that it is sending, so the receiver says
`Hearing` unasked. While either goes on, calls are given three minutes and not ten seconds: sending one again would only put it further back.

A `VnodeRoute` is one vnode's leader. In doubt, calls queue on it and a single `FindLeader` goes round the replicas. A replica holds that
question for up to 250 ms, until it knows of a later term. So the number of look-ups follows the number of vnodes, not of groups.

## Known costs

A broker reaches its own other loop through loopback TCP, like any peer. That is one path instead of two, and costs system calls.

A client with waiting readers pings each of their brokers about twice a second. It is for each connection, not each reader, but it
will show in the idle CPU of a broker with thousands of clients.
