# Cutting the broker into modules

**Rehearsed, and not carried out.** The write path lives among repairs and recoveries, in one module. `VnodeRecoverer`, `RecoveryFromCopies` and `MeteredSegment` have removed the dependencies that stood in the way.
What remains is mechanical. With the moves below on f2b3a077, the architecture and format tests and the moved unit tests passed. The trace hash and the tarball were not checked.

| Module | Takes | Uses |
|---|---|---|
| `rpc` | `runtime.rpc`, `access` and `liveness`; `broker.limits` | `runtime` |
| `raft` | `broker.raft`, beside the core | `rpc`, `storage` |
| `monitoring` | `broker.monitoring` | `raft` |
| `membership` | `cluster`, `identity`, `liveness` and `clock`; `AccessListStore`, `UnconfirmedRevocations`, `RevocationRefresh` and `EndSigner` | `raft` |
| `dataplane` | `segment`, as `write`, `replica`, `backfill`, `maintenance` and `load`; `delivery`, with `GateTimings` | `membership`, `monitoring` |
| `metadata` | `root`, `vnode`, `group` and `topic`, with `repair` as `copies`, `failover`, `admission`, `balance` and `orphans`; `MetadataSettings`, `LoadReportTimings` and `LostBrokerDetector` | `membership`, `monitoring` |
| `recovery` | `topic.recovery`; `RootRecovery`, `RootWitness` and `RecoveredMap`; `VnodeRecovery`, `VnodeRecoveryPlanner` and `RecoveryFromCopies` | `metadata` |

In the client, `internal.admin` becomes `admin`. A package `spi` takes `InternalClient`, `KeelProducer`, `BatchNotes`, `GroupCalls`, `FetchSession`, `NameTerms`, `FetchRequest` and `TopicAuthorizer`. No gateway then imports `client.internal`.

## What the rehearsal showed

- Monitoring cannot stay with the wiring. Both planes use `TrafficMetrics`, `VnodeEventLog` and `SealReason`.
- Revivals and orphaned tails cannot go to `recovery`. `TopicLeader` builds both, and `TopicDeletion` uses `OfflineRangeRevival`.
- The cut widens visibility in 31 files.
- `PermitFixture` must stay in one package with its users. As a public class it fails the compiler's `this-escape` check.
