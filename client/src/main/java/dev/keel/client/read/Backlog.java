package dev.keel.client.read;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.segment.TopicId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What has arrived and not been taken, and the bookmarks that lie just before it. Nothing that
 * merely waits here has moved any cursor.
 */
final class Backlog {
  /**
   * No further delivery is taken once there is this much, so a poll's answer has a bounded size.
   */
  private static final int TAKE_BYTES = 4 << 20;

  private final Map<TopicId, Bookmark> bookmarks = new LinkedHashMap<>();
  private final Deque<Parcel> parcels = new ArrayDeque<>();
  private long records;

  long records() {
    return records;
  }

  List<Bookmark> bookmarks() {
    return List.copyOf(bookmarks.values());
  }

  @Nullable Bookmark bookmark(TopicId topic) {
    return bookmarks.get(topic);
  }

  boolean isCaughtUp() {
    return bookmarks.values().stream().allMatch(bookmark -> bookmark.feed().isCaughtUp());
  }

  /** Gives a topic a new feed, and drops the old one with all that it brought. */
  void replace(Bookmark bookmark) {
    Bookmark old = bookmarks.put(bookmark.feed().id(), bookmark);
    if (old != null) {
      old.feed().close();
      parcels.removeIf(parcel -> parcel.feed().equals(old.feed()));
      records = parcels.stream().mapToLong(Parcel::remaining).sum();
    }
  }

  void clear() {
    bookmarks.values().forEach(bookmark -> bookmark.feed().close());
    bookmarks.clear();
    parcels.clear();
    records = 0;
  }

  void add(Parcel parcel) {
    parcels.add(parcel);
    records += parcel.remaining();
  }

  /** Takes up to {@code max} records, and passes over the deliveries that hold none. */
  List<ReadRecord> take(int max) {
    List<ReadRecord> taken = new ArrayList<>();
    long bytes = 0;
    while (!parcels.isEmpty()
        && bytes < TAKE_BYTES
        && (taken.size() < max || parcels.getFirst().remaining() == 0)) {
      Parcel parcel = parcels.getFirst();
      int count = Math.min(parcel.remaining(), max - taken.size());
      for (int i = 0; i < count; i++) {
        taken.add(parcel.take());
      }
      bytes += count > 0 ? parcel.weight() : 0;
      TopicId topic = parcel.feed().id();
      bookmarks.put(
          topic, requireNonNull(bookmarks.get(topic)).advancedTo(parcel.reached(), count > 0));
      if (parcel.remaining() == 0) {
        parcels.removeFirst().release();
      }
    }
    records -= taken.size();
    return taken;
  }
}
