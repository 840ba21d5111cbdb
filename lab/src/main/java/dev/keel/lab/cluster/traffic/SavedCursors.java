package dev.keel.lab.cluster.traffic;

import dev.keel.lab.checker.recording.RecordedStart;
import java.util.ArrayList;
import java.util.List;

/**
 * A uniform sample of all the cursors that readers saved, so that old ones are resumed from too.
 */
final class SavedCursors {
  private static final int MOST = 12;

  record Bookmark(String topic, RecordedStart recordedStart) {}

  private final List<Bookmark> sample = new ArrayList<>();
  private int marked;

  void mark(Bookmark bookmark, RandomChoices random) {
    int slot = random.random().nextInt(++marked);
    if (sample.size() < MOST) {
      sample.add(bookmark);
    } else if (slot < MOST) {
      sample.set(slot, bookmark);
    }
  }

  List<Bookmark> sample() {
    return sample;
  }
}
