# Generators only record

## The problem

Every event must be checked, in bounded memory, though its feed and its readers may be in different processes on different hosts. And a
figure must count what was never sent.

## What was built

Checking on the fly would need the processes to tell each other what they had seen, while they were being measured. Instead each writes
a row for every publish, delivery and commit, in memory-backed files if there is room, and the judge reads them all afterwards (see
`judging-a-run.md`). Each process, and the judge, works out the whole schedule from the seed, so none has to be trusted about what was due.
The price is that all traces travel to one machine. That will not do for the full workload at its full rate.

A member is a virtual thread that polls and commits as an application would, on either system. That is fair and simple, and costs a
hand-over between threads for each delivery. Since [the second tuning](second-tuning.md), Keel's members chain their polls on the client's own thread.

A crashed or frozen member must fall silent while the others of its client go on. A switch for that in the client would ship to users,
and a client for each such member would be thousands more connections. So `InterceptingNetwork` sits between a client and its sockets, holds back that
member's frames, and counts look-ups without trusting the client to.

## A wrong guess

Feeds were virtual threads too. On `tidewater-slice` Kafka's consumers kept every carrier thread busy, and events were offered up to 16 s
late (p99, at c330778, phases shortened). Feeds now get threads of their own (307dff8), but that was not the cure: on a machine that
Kafka and its clients fill, the lag is still seconds. `docs/performance.md` marks those runs.
