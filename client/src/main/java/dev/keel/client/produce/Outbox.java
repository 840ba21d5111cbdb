package dev.keel.client.produce;

import dev.keel.client.session.Session;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.Leg;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.Locate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One producer's records for one topic. Each goes into the lane of its key's range. When a lane
 * breaks, its records wait here, in order, until the topic's vnode has said where they go now.
 */
final class Outbox {
  private static final Failure TIMED_OUT =
      Failure.refused(
          ErrorCode.UNAVAILABLE,
          "No broker took the record in time: check that a majority of them is up.");

  private static final Failure TOPIC_DELETED =
      Failure.unknown(
          ErrorCode.CONFLICT,
          "The topic was deleted, perhaps with this record in it, and has been made again.");

  /** A look-up may outlive the records that began it, so that later ones find their lane open. */
  private static final Duration SHORTEST_LOOK_UP = Duration.ofSeconds(1);

  private final Session session;
  private final Throttles throttles;
  private final Outboxes owner;
  private final TopicName topic;
  private final ProducerId producer;
  private final NavigableMap<Long, Lane> lanes = new TreeMap<>();
  private final Queue<Outgoing> unrouted =
      new PriorityQueue<>(Comparator.comparingLong(record -> record.sequence));
  private final List<SegmentId> suspects = new ArrayList<>();
  private long lastSequence;
  private int maxRecordBytes;
  private int failures;
  private Failure lastFailure = TIMED_OUT;
  private boolean locating;

  Outbox(
      Session session,
      Throttles throttles,
      Outboxes owner,
      TopicName topic,
      ProducerId producer,
      long firstSequence) {
    this.throttles = throttles;
    this.session = session;
    this.owner = owner;
    this.topic = topic;
    this.producer = producer;
    this.lastSequence = firstSequence; // On the wire, numbers begin at 1.
  }

  void add(Outgoing record) {
    record.sequence = ++lastSequence;
    Lane lane = laneOf(record);
    if (lane == null) {
      // If nothing waits, those that failed have given up. Their backoff might outlast this one
      // too.
      failures = locating ? failures : 0;
      unrouted.add(record);
      locateSoon();
    } else if (record.size > maxRecordBytes) {
      owner.fail(record, tooLarge());
    } else {
      lane.add(record);
    }
  }

  /** Only a new lane's success ends the backing off: that of others says nothing of what failed. */
  void acknowledged(List<Outgoing> records, boolean firstOfLane) {
    failures = firstOfLane ? 0 : failures;
    records.forEach(owner::succeed);
  }

  /** Takes back the records of a broken lane, which has nothing in flight any more. */
  void dissolve(Lane lane, List<Outgoing> records, Failure why) {
    lanes.remove(lane.range().from());
    if (why.code() == ErrorCode.CONFLICT) {
      records.forEach(record -> owner.fail(record, why)); // No writer would answer otherwise.
      return;
    }
    suspects.add(lane.segment());
    unrouted.addAll(records);
    tryAgain(why);
  }

  /** Keeps the reason to give for records that time out. */
  void note(Failure why) {
    lastFailure =
        switch (why.code()) {
          case UNAVAILABLE, OVERLOADED, MINORITY, DISK_FULL -> why;
          default -> TIMED_OUT;
        };
  }

  /** Fails the records whose time is up, and says how many nanoseconds the next has left. */
  long expire(long now) {
    List<Outgoing> overdue = new ArrayList<>();
    LongSummaryStatistics left = new LongSummaryStatistics();
    Predicate<Outgoing> isOverdue =
        record -> {
          if (record.deadlineNanos - now > 0) {
            left.accept(record.deadlineNanos - now);
            return false;
          }
          return overdue.add(record);
        };
    lanes.values().forEach(lane -> lane.giveUp(isOverdue));
    unrouted.removeIf(isOverdue);
    overdue.forEach(record -> owner.fail(record, lastFailure));
    return left.getMin();
  }

  /** Fails all that is unacknowledged, and sends nothing more. */
  void stop(Failure why) {
    lanes.values().forEach(lane -> unrouted.addAll(lane.stop()));
    lanes.clear();
    failUnrouted(lastSequence, why);
  }

  private @Nullable Lane laneOf(Outgoing record) {
    Map.Entry<Long, Lane> nearest = lanes.floorEntry(record.keyHash);
    return nearest != null && nearest.getValue().range().contains(record.keyHash)
        ? nearest.getValue()
        : null;
  }

  private void tryAgain(Failure why) {
    failures++;
    note(why);
    locateSoon();
  }

  private void locateSoon() {
    if (!locating && !unrouted.isEmpty()) {
      locating = true;
      session.retries().after(failures, this::locate);
    }
  }

  private void locate() {
    long now = session.loop().nanoTime();
    while (!unrouted.isEmpty() && unrouted.element().deadlineNanos - now <= 0) {
      owner.fail(unrouted.remove(), lastFailure);
    }
    if (unrouted.isEmpty()) {
      locating = false;
      return;
    }
    KeySet laneless = KeySet.ALL;
    for (Lane lane : lanes.values()) {
      laneless = laneless.minus(KeySet.of(lane.range()));
    }
    var request = new Locate(topic, null, laneless.at(Leg.TAIL), List.copyOf(suspects));
    suspects.clear();
    long wanted =
        unrouted.stream().mapToLong(record -> record.deadlineNanos - now).max().orElseThrow();
    Duration limit =
        Duration.ofNanos(
            Math.clamp(wanted, SHORTEST_LOOK_UP.toNanos(), Session.REQUEST_LIMIT.toNanos()));
    long askedAfter = lastSequence;
    Callback<Locate.Legs> located =
        Callback.of(this::located, failure -> notLocated(askedAfter, failure));
    session.view(
        located.after(
            view -> {
              maxRecordBytes = view.map().maxRecordBytes();
              session.call(request, limit, located);
            }));
  }

  private void located(Locate.Legs found) {
    found.legs().forEach(this::openLane);
    List<Outgoing> laneless = new ArrayList<>();
    List<Outgoing> oversized = new ArrayList<>();
    List<Outgoing> ofDeletedTopic = new ArrayList<>();
    while (!unrouted.isEmpty()) {
      Outgoing record = unrouted.remove();
      Lane lane = laneOf(record);
      if (record.size > maxRecordBytes) {
        oversized.add(record);
      } else if (lane == null) {
        laneless.add(record);
      } else if (record.mayBeInNamesakeOf(lane.segment().topic())) {
        ofDeletedTopic.add(record);
      } else {
        lane.add(record);
      }
    }
    unrouted.addAll(laneless);
    oversized.forEach(record -> owner.fail(record, tooLarge()));
    ofDeletedTopic.forEach(record -> owner.fail(record, TOPIC_DELETED));
    locating = false;
    if (!unrouted.isEmpty()) {
      tryAgain(TIMED_OUT);
    }
  }

  /**
   * After a merge, the other half's old lane may still hold earlier records. It is broken first,
   * and the merged range gets a lane only once they are back here to go ahead of the later ones.
   */
  private void openLane(Leg leg) {
    KeyRange range = leg.range();
    List<Lane> inTheWay =
        lanes.values().stream()
            .filter(lane -> range.contains(lane.range()) || lane.range().contains(range))
            .toList();
    inTheWay.forEach(Lane::retire);
    if (inTheWay.stream().noneMatch(lanes::containsValue)) {
      lanes.put(
          range.from(), new Lane(throttles.to(leg.sources().getFirst()), this, producer, leg));
    }
  }

  /**
   * "No such topic" says nothing of records sent since the question: it may have been made since.
   */
  private void notLocated(long askedAfter, Failure failure) {
    locating = false;
    if (failure.isTransient()) {
      tryAgain(failure);
      return;
    }
    failUnrouted(askedAfter, failure);
    if (unrouted.isEmpty() && lanes.isEmpty()) {
      owner.forget(topic, this);
    }
    locateSoon();
  }

  private void failUnrouted(long upToSequence, Failure why) {
    while (!unrouted.isEmpty() && unrouted.element().sequence <= upToSequence) {
      owner.fail(unrouted.remove(), why);
    }
  }

  private Failure tooLarge() {
    return Failure.refused(
        ErrorCode.TOO_LARGE,
        "A record may hold at most " + maxRecordBytes + " bytes: send a smaller one.");
  }
}
