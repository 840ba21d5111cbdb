package dev.keel.client.read;

import dev.keel.client.session.Session;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.Leg;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.Locate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows some keys of one topic down their lineage. Each key is either on one stream or waiting to
 * be located, and a stream's keys are located afresh only when it has ended. So a key's records
 * arrive in order, whatever splits, merges or fails.
 */
final class Feed {
  private static final int BUFFER_BYTES = 8 << 20;
  private static final int SMALLEST_WINDOW_BYTES = 16 << 10;
  private static final int FIRST_WINDOW_BYTES = 1 << 20;
  private static final int LARGEST_WINDOW_BYTES = 4 << 20;

  private final Session session;
  private final Streams streams;
  private final Inbox inbox;
  private final TopicName topic;
  private final TopicId id;
  private final Map<SegmentId, Inflow> inflows = new LinkedHashMap<>();
  private final List<SegmentId> suspects = new ArrayList<>();

  /** Legs that need no look-up: they follow one that has ended, or were stopped for their token. */
  private final List<Leg> known = new ArrayList<>();

  private Bookmark bookmark;
  private Steps unlocated;

  /** Keys that were found merged into a range with another member's. */
  private KeySet withheld = KeySet.NONE;

  private @Nullable DiskId lastFailedSource;
  private long bufferedBytes;
  private int failures;
  private boolean locating;
  private boolean halted;
  private boolean closed;

  Feed(Session session, Streams streams, Inbox inbox, TopicName topic, TopicId id, Bookmark from) {
    this.session = session;
    this.streams = streams;
    this.inbox = inbox;
    this.topic = topic;
    this.id = id;
    this.bookmark = from;
    this.unlocated = from.wanted().select(from.positions());
  }

  TopicName topic() {
    return topic;
  }

  TopicId id() {
    return id;
  }

  Bookmark bookmark() {
    return bookmark;
  }

  /** Notes that the application has got to {@code reached}, over some records or over none. */
  void advanceTo(Steps reached, boolean overRecords) {
    bookmark = bookmark.advancedTo(reached, overRecords);
  }

  /** Whether all that may be had has come. What is withheld may stay so for a member's timeout. */
  boolean isCaughtUp() {
    return withheld.containsAll(new KeySet(unlocated))
        && inflows.values().stream()
            .allMatch(inflow -> inflow.isCaughtUp() || withheld.containsAll(inflow.leg().keys()));
  }

  /**
   * Starts, or goes on after a failure that the inbox's owner has dealt with. Streams under an old
   * token are opened afresh now, or their next record would wait for that.
   */
  void resume() {
    halted = false;
    for (Inflow inflow : List.copyOf(inflows.values())) {
      if (!Objects.equals(inflow.pass(), inbox.pass())) {
        inflow.cancel();
        takeBack(inflow);
        known.add(inflow.leg());
      }
    }
    locateSoon();
  }

  void close() {
    closed = true;
    inflows.values().forEach(Inflow::cancel);
    inflows.clear();
  }

  /**
   * Only a new stream's success ends the backing off: that of others says nothing of what failed.
   */
  void received(Parcel parcel, boolean firstOfStream) {
    failures = firstOfStream ? 0 : failures;
    bufferedBytes += parcel.weight();
    inbox.add(parcel);
  }

  void consumed(int bytes) {
    boolean wasHeldBack = bufferedBytes >= SMALLEST_WINDOW_BYTES;
    bufferedBytes -= bytes;
    if (wasHeldBack) {
      locateSoon();
    }
  }

  /** How far a stream's window may grow. */
  int shareBytes() {
    return shareAmong(inflows.size());
  }

  void ended(Inflow inflow, @Nullable Failure failure) {
    takeBack(inflow);
    if (failure != null && failure.redirect() != null && failure.code() != ErrorCode.NOT_OWNER) {
      known.add(inflow.leg());
    } else if (failure == null && !inflow.leg().isActive()) {
      known.addAll(inflow.onward());
    } else if (inflow.leg().isActive() && (failure == null || failure.isTransient())) {
      suspects.add(inflow.leg().segment());
    }
    // A refusal of a token that the member no longer uses is no failure.
    if (failure == null || !Objects.equals(inflow.pass(), inbox.pass())) {
      locateSoon();
    } else {
      if (failure.code() == ErrorCode.NOT_OWNER) {
        withheld = withheld.plus(new KeySet(inflow.reached()));
        inbox.reviewSoon();
      }
      lastFailedSource = inflow.source();
      failed(failure);
    }
  }

  private void takeBack(Inflow inflow) {
    inflows.remove(inflow.leg().segment());
    unlocated = unlocated.max(inflow.reached());
  }

  private void failed(Failure failure) {
    failures++;
    // NOT_OWNER passes: a range was merged, and the group has yet to give all of it to one member.
    if (failure.isTransient() || failure.code() == ErrorCode.NOT_OWNER) {
      locateSoon();
    } else if (!halted) {
      halted = true;
      inbox.halted(failure);
    }
  }

  private void locateSoon() {
    if (!locating
        && !halted
        && !unlocated.isEmpty()
        && bufferedBytes < Math.clamp(streams.shareBytes(), SMALLEST_WINDOW_BYTES, BUFFER_BYTES)) {
      locating = true;
      session.retries().after(failures, this::locate);
    }
  }

  private void locate() {
    if (closed) {
      return;
    }
    if (!known.isEmpty()) {
      var legs = new Locate.Legs(List.copyOf(known), Map.of());
      known.clear();
      locating = false;
      located(legs);
      return;
    }
    var request = new Locate(topic, id, unlocated, List.copyOf(suspects));
    suspects.clear();
    session.call(
        request,
        result -> {
          if (!closed) {
            locating = false;
            Callback.of(this::located, this::failed).complete(result);
          }
        });
  }

  private void located(Locate.Legs found) {
    failures += found.legs().isEmpty() ? 1 : 0;
    int windowBytes =
        Math.min(shareAmong(inflows.size() + found.legs().size()), FIRST_WINDOW_BYTES);
    for (Leg leg : found.legs()) {
      Steps from = leg.keys().select(unlocated);
      unlocated = KeySet.ALL.minus(leg.keys()).select(unlocated);
      // After a merge the halves arrive one by one. One stream for both lets their cursor be one
      // step.
      Inflow earlier = inflows.get(leg.segment());
      if (earlier != null) {
        earlier.cancel();
        from = from.max(earlier.reached());
      }
      Inflow inflow = new Inflow(session, streams, this, leg, sourceOf(leg), from, windowBytes);
      inflow.leadOnTo(found.onward().getOrDefault(leg.segment(), List.of()));
      inflows.put(leg.segment(), inflow);
      inflow.open(inbox.pass());
    }
    locateSoon();
  }

  private int shareAmong(int count) {
    return Math.clamp(
        Math.min(streams.shareBytes(), BUFFER_BYTES / Math.max(1, count)),
        SMALLEST_WINDOW_BYTES,
        LARGEST_WINDOW_BYTES);
  }

  private DiskId sourceOf(Leg leg) {
    return leg.sources().stream()
        .filter(source -> !source.equals(lastFailedSource) && !session.links().isDown(source))
        .findFirst()
        .orElseGet(() -> leg.sources().get(session.loop().random().nextInt(leg.sources().size())));
  }
}
