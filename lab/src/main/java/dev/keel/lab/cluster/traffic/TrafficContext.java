package dev.keel.lab.cluster.traffic;

import dev.keel.common.NewRecord;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.cluster.traffic.SavedCursors.Bookmark;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state that all the clients of a run share. */
final class TrafficContext {

  final TrafficMix mix;
  final List<String> lasting;

  /** The lasting topics, and the one that is deleted and made again. */
  final List<String> inUse;

  final List<GroupContext> groupContexts;

  /** Cursors that readers saved. */
  final SavedCursors saved = new SavedCursors();

  /** Cursors that groups were seen to have committed. */
  final SavedCursors queried = new SavedCursors();

  /** The last cursor that a reader saved in the topic that is deleted and made again. */
  @Nullable Bookmark ofRecreatedTopic;

  /** One last record for each key of each lasting topic, sent when all else is over. */
  final List<AppRecord> finalRecords = new ArrayList<>();

  /** Nothing new is begun, and members stay and commit. */
  boolean calm;

  /** Members and readers are done too. */
  boolean over;

  final Map<HandlerCase, Long> handlerCases = new EnumMap<>(HandlerCase.class);

  private long records;

  TrafficContext(TrafficMix mix) {
    this.mix = mix;
    this.lasting = List.copyOf(mix.topics().keySet());
    this.inUse = new ArrayList<>(lasting);
    this.groupContexts = mix.groups().stream().map(GroupContext::new).toList();
  }

  void reach(HandlerCase reached) {
    handlerCases.merge(reached, 1L, Long::sum);
  }

  /** A record unlike every other. */
  NewRecord anyRecord(RandomChoices random) {
    return mix.recordContents().anyRecord(records++, random);
  }

  void mark(SavedCursors kind, Bookmark bookmark, RandomChoices random) {
    if (!lasting.contains(bookmark.topic())) {
      ofRecreatedTopic = bookmark;
    } else if (!calm) {
      kind.mark(bookmark, random);
    }
  }

  List<Bookmark> bookmarks() {
    return Stream.concat(saved.sample().stream(), queried.sample().stream()).toList();
  }

  boolean hasFinalRecordsOf(String topic, Set<AppRecord> received) {
    return !finalRecords.isEmpty()
        && finalRecords.stream()
            .allMatch(word -> !word.key().topic().equals(topic) || received.contains(word));
  }
}
