package dev.keel.broker.monitoring;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicName;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs and counts what the Raft groups that this broker leads do. Routine events are logged at
 * DEBUG.
 */
public final class VnodeEventLog {
  private static final Logger LOG = LoggerFactory.getLogger(VnodeEventLog.class);

  private final DiskId self;
  private final PeerEventLog peers;
  private final EventMetrics metrics;
  private final Map<VnodeId, LeaderHint> lastLeaders = new HashMap<>();

  public VnodeEventLog(DiskId self, PeerEventLog peers, EventMetrics metrics) {
    this.self = self;
    this.peers = peers;
    this.metrics = metrics;
  }

  /** Takes each leader that a local replica learns of. Only the winner logs an election. */
  public void leaderIs(LeaderHint leader) {
    LeaderHint last = lastLeaders.put(leader.vnode(), leader);
    if (!leader.leader().equals(self) || leader.equals(last)) {
      return;
    }
    long term = leader.term().value();
    if (last == null) {
      countElection(ElectionCause.STARTUP);
      LOG.debug(
          "Elected leader of {} in term {}, the first since this replica started.",
          leader.vnode(),
          term);
    } else if (last.leader().equals(self)) {
      countElection(ElectionCause.TRANSFER);
      LOG.info(
          "Elected leader of {} again, in term {}: no other broker took over.",
          leader.vnode(),
          term);
    } else if (peers.isSuspected(last.leader())) {
      countElection(ElectionCause.LEADER_FAILED);
      LOG.info(
          "Elected leader of {} in term {}: broker {} does not answer.",
          leader.vnode(),
          term,
          peers.nameOf(last.leader()));
    } else {
      countElection(ElectionCause.TRANSFER);
      LOG.info(
          "Elected leader of {} in term {}: broker {} handed over, or was late.",
          leader.vnode(),
          term,
          peers.nameOf(last.leader()));
    }
  }

  public void sealed(TopicName topic, Segment segment, SealReason reason, long nanos) {
    metrics.seals.labelValues(MetricFactory.label(reason)).inc();
    metrics.sealNanos.accept(nanos);
    // The reason is part of the format, so that a storm is summed up by reason.
    LOG.atLevel(reason.level)
        .log(
            "Sealed segment {} of topic {} (keys {}, writer {}) in {} ms: "
                + reason.explanation
                + ".",
            segment.id().number(),
            topic.value(),
            segment.keys(),
            peers.nameOf(segment.placement().writer()),
            nanos / 1_000_000);
  }

  public void memberExpired(MemberRef member, boolean releaseOverdue) {
    metrics.expiredMembers.inc();
    LOG.warn(
        "Member {} of group {} has expired: {}.",
        member.member(),
        member.group().value(),
        releaseOverdue
            ? "it did not release its revoked keys in time"
            : "its heartbeats have stopped");
  }

  public void repairBegan(VnodeId vnode) {
    LOG.info("Repair of {} has begun: segments on a lost or full broker get new copies.", vnode);
  }

  public void copiesOrdered(int copies) {
    metrics.rereplicatedCopies.inc(copies);
  }

  public void repairEnded(VnodeId vnode, int copies, long nanos) {
    LOG.info(
        "Repair of {} has ended, after {} s. Copies made: {}.",
        vnode,
        nanos / 1_000_000_000,
        copies);
  }

  private void countElection(ElectionCause cause) {
    metrics.elections.labelValues(MetricFactory.label(cause)).inc();
  }
}
