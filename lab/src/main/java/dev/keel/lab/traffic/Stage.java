package dev.keel.lab.traffic;

import dev.keel.lab.history.Event;
import dev.keel.lab.recording.Place;
import dev.keel.protocol.record.NewRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** What all the clients of a run have in common. */
final class Stage {
  private static final int MOST_BOOKMARKS = 12;

  /** A place to come back to. */
  record Bookmark(String topic, Place place) {}

  final Mix mix;
  final List<String> lasting;

  /** The lasting topics, and those that are on their way to deletion or have just met it. */
  final List<String> inUse;

  final List<Team> teams;
  final List<Bookmark> bookmarks = new ArrayList<>();

  /** One last record for each key of each lasting topic, sent when all else is over. */
  final List<Event> lastWords = new ArrayList<>();

  /** Nothing new is begun, and members stay and commit. */
  boolean calm;

  /** Members and readers are done too. */
  boolean over;

  private long records;

  Stage(Mix mix) {
    this.mix = mix;
    this.lasting = List.copyOf(mix.topics().keySet());
    this.inUse = new ArrayList<>(lasting);
    this.teams = mix.groups().stream().map(Team::new).toList();
  }

  String anyKey(Dice dice) {
    return key(dice.random().nextInt(mix.keysInATopic()));
  }

  String key(int index) {
    return "ship-" + index;
  }

  /** A record unlike every other. */
  NewRecord newRecord(String key, int padding) {
    return NewRecord.of(key, records++ + ".".repeat(padding));
  }

  void mark(Bookmark bookmark, Dice dice) {
    if (calm || !lasting.contains(bookmark.topic())) {
      return;
    }
    if (bookmarks.size() == MOST_BOOKMARKS) {
      bookmarks.remove(dice.random().nextInt(MOST_BOOKMARKS));
    }
    bookmarks.add(bookmark);
  }

  boolean hasLastWordsOf(String topic, Set<Event> received) {
    return !lastWords.isEmpty()
        && lastWords.stream()
            .allMatch(word -> !word.key().topic().equals(topic) || received.contains(word));
  }
}
