package dev.keel.lab.traffic;

import dev.keel.lab.recording.Place;
import java.util.ArrayList;
import java.util.List;

/** A fair sample of all the places that were marked, so that old ones are come back to as well. */
final class Bookmarks {
  private static final int MOST = 12;

  record Bookmark(String topic, Place place) {}

  private final List<Bookmark> sample = new ArrayList<>();
  private int marked;

  void mark(Bookmark bookmark, Dice dice) {
    int slot = dice.random().nextInt(++marked);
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
