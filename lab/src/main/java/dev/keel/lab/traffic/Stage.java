package dev.keel.lab.traffic;

import dev.keel.lab.history.Event;
import dev.keel.lab.traffic.Bookmarks.Bookmark;
import dev.keel.protocol.record.NewRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What all the clients of a run have in common. */
final class Stage {

  final Mix mix;
  final List<String> lasting;

  /** The lasting topics, and the one that is deleted and made again. */
  final List<String> inUse;

  final List<Team> teams;

  /** Cursors that readers saved. */
  final Bookmarks saved = new Bookmarks();

  /** Cursors that groups were seen to have committed. */
  final Bookmarks glimpsed = new Bookmarks();

  /** The last cursor that a reader saved in the topic that is deleted and made again. */
  @Nullable Bookmark ofRecreatedTopic;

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

  /** A record unlike every other. */
  NewRecord anyRecord(Dice dice) {
    return mix.cargo().anyRecord(records++, dice);
  }

  void mark(Bookmarks kind, Bookmark bookmark, Dice dice) {
    if (!lasting.contains(bookmark.topic())) {
      ofRecreatedTopic = bookmark;
    } else if (!calm) {
      kind.mark(bookmark, dice);
    }
  }

  List<Bookmark> bookmarks() {
    return Stream.concat(saved.sample().stream(), glimpsed.sample().stream()).toList();
  }

  boolean hasLastWordsOf(String topic, Set<Event> received) {
    return !lastWords.isEmpty()
        && lastWords.stream()
            .allMatch(word -> !word.key().topic().equals(topic) || received.contains(word));
  }
}
