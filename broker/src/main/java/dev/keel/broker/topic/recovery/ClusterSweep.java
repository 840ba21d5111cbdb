package dev.keel.broker.topic.recovery;

import dev.keel.broker.topic.TopicContext;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.FenceTopic;
import dev.keel.protocol.wire.DataRequest.ListCopiedTopics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Asks every serving broker for its copies of an arc's topics. Any of them may have the only word
 * of a segment, so it waits for each, and fails if one is lost meanwhile.
 */
final class ClusterSweep {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final SegmentId BEFORE_ALL = new SegmentId(new TopicId(Long.MIN_VALUE), 0);

  private final TopicContext context;
  private final long firstHash;
  private final long lastHash;
  private final Term lastTerm;
  private final BooleanSupplier resigned;
  private final List<DiskId> serving;
  private final List<DiskId> absent;
  private final List<DiskId> lostReplicas;

  ClusterSweep(TopicContext context, long lastHash, Term lastTerm, BooleanSupplier resigned) {
    ClusterMap map = context.map();
    Vnode vnode = map.ring().find(context.vnode()).orElseThrow();
    this.context = context;
    this.firstHash = vnode.start();
    this.lastHash = lastHash;
    this.lastTerm = lastTerm;
    this.resigned = resigned;
    this.serving = map.serving().stream().map(Broker::disk).toList();
    this.lostReplicas = vnode.fence().disks();
    this.absent =
        Stream.concat(map.lost().stream(), lostReplicas.stream())
            .filter(disk -> !map.isServing(disk))
            .distinct()
            .toList();
  }

  /** Whether a broker has begun to serve that was not asked. */
  boolean isOutdated() {
    return !Set.copyOf(serving)
        .containsAll(context.map().serving().stream().map(Broker::disk).toList());
  }

  void listTopics(Callback<Map<TopicId, TopicName>> done) {
    Map<TopicId, TopicName> names = new TreeMap<>();
    Gather.<DiskId, Done>all(
        serving,
        (broker, listed) -> listTopics(broker, BEFORE_ALL, names, listed),
        done.delegateFailure(all -> done.ok(names)));
  }

  /** Afterwards no serving broker takes a record for any of the topic's old segments. */
  void fence(TopicId topic, Callback<TopicCopies> done) {
    var copies =
        new TopicCopies(
            topic,
            Set.copyOf(serving),
            absent,
            SurvivorHistory.of(context.topics(), topic, lastTerm, lostReplicas));
    Gather.<DiskId, Done>all(
        serving,
        (broker, fenced) -> fence(broker, new SegmentId(topic, 0), copies, fenced),
        done.delegateFailure(all -> done.ok(copies)));
  }

  private void listTopics(
      DiskId broker, SegmentId after, Map<TopicId, TopicName> names, Callback<Done> done) {
    ask(
        broker,
        new ListCopiedTopics(firstHash, lastHash, context.topics().counterFloor(), after),
        done.delegateFailure(
            page -> {
              names.putAll(page.names());
              if (page.last() == null) {
                done.ok(Done.DONE);
              } else {
                listTopics(broker, page.last(), names, done);
              }
            }));
  }

  private void fence(DiskId broker, SegmentId after, TopicCopies copies, Callback<Done> done) {
    ask(
        broker,
        new FenceTopic(firstHash, context.topics().counterFloor(), after),
        done.delegateFailure(
            page -> {
              copies.add(broker, page);
              if (page.last() == null) {
                done.ok(Done.DONE);
              } else {
                fence(broker, page.last(), copies, done);
              }
            }));
  }

  private <R> void ask(DiskId broker, DataRequest<R> request, Callback<R> done) {
    if (resigned.getAsBoolean() || !context.map().isServing(broker)) {
      done.refuse(ErrorCode.UNAVAILABLE, "A broker was lost before it had listed its copies.");
    } else {
      context
          .replicas()
          .call(
              broker,
              request,
              Callback.of(
                  done::ok,
                  failure ->
                      context.loop().schedule(RETRY_DELAY, () -> ask(broker, request, done))));
    }
  }
}
