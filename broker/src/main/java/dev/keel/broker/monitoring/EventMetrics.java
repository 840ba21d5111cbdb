package dev.keel.broker.monitoring;

import io.prometheus.metrics.core.metrics.Counter;
import java.util.function.LongConsumer;

/** Counts the events that {@link VnodeEventLog} and {@link PeerEventLog} log. */
public final class EventMetrics {
  final Counter suspicions;
  final Counter elections;
  final Counter seals;
  final LongConsumer sealNanos;
  final Counter expiredMembers;
  final Counter rereplicatedCopies;

  EventMetrics(MetricFactory metrics) {
    suspicions =
        metrics.counter(
            "peer_suspicions_total",
            "Control connections to other brokers that broke or went silent.");
    elections =
        metrics.counter(
            "elections_total", "Raft elections won: startup, leader_failed or transfer.", "cause");
    seals = metrics.counter("seals_total", "Segments sealed by the vnodes led here.", "reason");
    sealNanos =
        MetricFactory.inNanos(
            metrics.latency(
                "seal_duration_seconds", "From a seal's first Raft entry to its last."));
    expiredMembers =
        metrics.counter(
            "expired_members_total",
            "Group members removed for silence, or for not releasing keys.");
    rereplicatedCopies =
        metrics.counter(
            "rereplicated_copies_total",
            "Copies of sealed segments ordered to replace those of lost or full brokers.");
    for (ElectionCause cause : ElectionCause.values()) {
      elections.initLabelValues(MetricFactory.label(cause));
    }
    for (SealReason reason : SealReason.values()) {
      seals.initLabelValues(MetricFactory.label(reason));
    }
  }
}
