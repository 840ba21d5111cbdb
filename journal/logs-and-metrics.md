# Logs and metrics

**Problem.** At e470320 a broker was mute: after a kill, the survivors logged nothing, and there were no metrics. Both had to be added without a cost for each topic or group, and without changing what the simulator does.

## Decisions

- **The Prometheus client's own counters and histograms**, with labels resolved beforehand on the path of a record. Counters that a loop owns and a scrape copies were the other option. They would save an uncontended
  atomic add, but need Keel's own histogram, and a stuck loop could not be scraped. Neither's cost was measured. `runtime` reports through `HostObserver`, so the client's jar does not depend on Prometheus.
- **State is read when it is scraped**, one vnode in each turn, and not on a timer. So no simulated broker does any more: `simulate --seed 1 --runs 8` gave `trace_hash` f82b2f9fd15cde31 with the change and without it,
  just before it landed as 33b69032.
- **Lag is sampled**, for 500 groups a scrape, and only the ten worst are shown. A series for each of 60,000 groups would cost Prometheus more than all else, and each measurement is a ReadIndex round and a request to each writer.
  The price is a delay in finding a lagging group, on a broker with thousands. Superseded by [true lag](true-lag.md).
- **A storm is summed up in the log's appender, by format string.** So the code that logs keeps no timer and no count, and every line of Keel and its libraries is covered. The log is written synchronously,
  since a broker halts straight after its most important line.

## A trial as an operator

Four brokers from the tarball, Prometheus with the shipped rules, and about 1,000 records a second. A consumer was stopped, a broker killed and started again after its data was rebuilt, and another's disk filled.
The author ran it from a script, so it does not show that a newcomer could follow the documents. [The output and the logs](results/operator-trial.txt) are of the second run, after these fixes:

- **No storm was ever summed up.** The summary was an event with no logger, which the real appender dropped. The unit test had passed, since it read the event directly.
- A broker that came back after leaving the roster was logged by its disk id alone. Now its joining is logged, by name.
- A leader that won two terms in a row claimed to have lost its quorum, which it cannot know. That happened during another broker's graceful stop.

In the second run the lag alert was still pending at three minutes behind, where in the first it had fired. The group's coordinator had moved, and a move leaves a gap in the series, which restarts an alert's wait.
That cause was not confirmed, but the rule now looks back a minute, to bridge such a gap.

## A second trial, from the documents alone

Somebody who had not read the code unpacked the tarball of 20eda643, and ran three brokers and Prometheus. A killed broker and a full disk showed in `cluster status`, the logs and the alerts. These got in the way:

| What | Now |
|---|---|
| A stalled consumer showed in no command, unless one knew its group. Its alert takes over three minutes | `keel group lag`, and advice in `group describe` |
| A rolling restart had no exit status to wait on | `cluster status --wait` |
| A full broker's state read `up`, a dead follower looked like any other, and a minority counted 0 topics | They read `up, full`, `b (down)` and `unknown` |
| A broker with no cluster logged nothing, and a full one did not say how much space it needs | Each says so |
| With `/tmp` read-only or `noexec`, a broker died with a stack trace from zstd | One sentence names the setting |
| Ten links led to files that the tarball lacked, `keel.proto` among them | It holds the clients and `keel.proto`, and `ReleaseIT` follows every link |
| `cluster status` could mix two sides of a partition | [Mended](bugs.md) |

**Readiness is the broker's own state.** It used to mean that every vnode had a leader. That cost a request to each vnode for each probe, and one leaderless vnode would have taken every broker out of its load balancer.
