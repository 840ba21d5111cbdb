package dev.keel.client.read;

import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.segment.TopicId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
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

  private final Map<TopicId, Feed> feeds = new LinkedHashMap<>();

  /** How far the feeds that were replaced had got. */
  private final Map<TopicId, Steps> formerly = new HashMap<>();

  /**
   * Most read one topic, and for each delivery a walk through the map would cost more than the
   * rest.
   */
  private @Nullable Feed only;

  private @Nullable Parcel first;
  private @Nullable Parcel last;
  private long records;

  long records() {
    return records;
  }

  List<Feed> feeds() {
    return only != null ? List.of(only) : List.copyOf(feeds.values());
  }

  @Nullable Bookmark bookmark(TopicId topic) {
    Feed feed = feeds.get(topic);
    return feed == null ? null : feed.bookmark();
  }

  Map<TopicId, Steps> positions() {
    if (only != null) {
      return Map.of(only.id(), only.bookmark().positions());
    }
    Map<TopicId, Steps> positions = new LinkedHashMap<>();
    feeds.forEach((id, feed) -> positions.put(id, feed.bookmark().positions()));
    return Collections.unmodifiableMap(positions);
  }

  /**
   * Whether each key has stood at least this far on, at some time since the last {@link #clear}.
   */
  boolean hasReached(TopicId topic, Steps positions) {
    Bookmark now = only != null && only.id().equals(topic) ? only.bookmark() : bookmark(topic);
    return now == null
        ? positions.isEmpty()
        : !positions.exceeds(now.positions())
            || !positions.exceeds(now.positions().max(formerly.getOrDefault(topic, Steps.NONE)));
  }

  boolean isCaughtUp() {
    return feeds.values().stream().allMatch(Feed::isCaughtUp);
  }

  /** Gives a topic a new feed, and drops the old one with all that it brought. */
  void replace(Feed feed) {
    Feed old = feeds.put(feed.id(), feed);
    only = feeds.size() == 1 ? feed : null;
    if (old != null) {
      old.close();
      formerly.merge(old.id(), old.bookmark().positions(), Steps::max);
      Parcel each = first;
      dropParcels();
      while (each != null) {
        Parcel behind = each.behind;
        if (!each.feed().equals(old)) {
          add(each);
        }
        each = behind;
      }
    }
  }

  void clear() {
    feeds.values().forEach(Feed::close);
    feeds.clear();
    formerly.clear();
    only = null;
    dropParcels();
  }

  void add(Parcel parcel) {
    parcel.behind = null;
    if (last == null) {
      first = parcel;
    } else {
      last.behind = parcel;
    }
    last = parcel;
    records += parcel.remaining();
  }

  /** Takes up to {@code max} records, and passes over the deliveries that hold none. */
  List<ReadRecord> take(int max) {
    List<ReadRecord> taken = new ArrayList<>((int) Math.min(max, records));
    long bytes = 0;
    while (first != null && bytes < TAKE_BYTES && (taken.size() < max || first.remaining() == 0)) {
      Parcel parcel = first;
      int count = Math.min(parcel.remaining(), max - taken.size());
      for (int i = 0; i < count; i++) {
        taken.add(parcel.take());
      }
      bytes += count > 0 ? parcel.weight() : 0;
      parcel.feed().advanceTo(parcel.reached(), count > 0);
      if (parcel.remaining() == 0) {
        first = parcel.behind;
        last = first == null ? null : last;
        parcel.release();
      }
    }
    records -= taken.size();
    return taken;
  }

  private void dropParcels() {
    first = null;
    last = null;
    records = 0;
  }
}
