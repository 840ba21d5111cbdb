package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Commit;
import dev.keel.lab.history.Operation.Receiving;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;

/** All that one reader or member received and committed, which gives its cursors their meaning. */
final class Trail {
  /**
   * One record received.
   *
   * @param ordinal how many records, of any key, the client had received before
   * @param position where the record lies in its key's log
   */
  record Receipt(int ordinal, int position, Receiving page) {}

  private final String client;
  private final Map<Key, List<Receipt>> receipts = new LinkedHashMap<>();
  private final NavigableMap<Integer, List<Call>> commits = new TreeMap<>();
  private int received;
  private int covered;

  Trail(String client) {
    this.client = client;
  }

  void add(Receiving page, Map<Event, Integer> positions) {
    for (Event event : page.events()) {
      Integer position = positions.get(event);
      if (position != null) {
        receipts
            .computeIfAbsent(event.key(), key -> new ArrayList<>())
            .add(new Receipt(received, position, page));
      }
      received++;
    }
  }

  /** A refused commit, or one of another member's cursor, may move nothing. */
  void add(Commit commit) {
    if (!commit.call().isRefused() && commit.cursor().client().equals(client)) {
      commits
          .computeIfAbsent(commit.cursor().received(), n -> new ArrayList<>())
          .add(commit.call());
      covered = commit.call().isOk() ? Math.max(covered, commit.cursor().received()) : covered;
    }
  }

  List<Receipt> of(Key key) {
    return receipts.getOrDefault(key, List.of());
  }

  /** Where the client was in a key after {@code count} records, unless none was of that key. */
  OptionalInt positionAfter(int count, Key key) {
    List<Receipt> all = of(key);
    int before = countBefore(count, all);
    return before == 0 ? OptionalInt.empty() : OptionalInt.of(all.get(before - 1).position() + 1);
  }

  /** How many of the client's records are covered by its ok commits. */
  int covered() {
    return covered;
  }

  /** The commits, ok or unknown, that cover one of a key's receipts and not the next. */
  List<Call> commitsAfter(Key key, int index) {
    List<Receipt> all = of(key);
    int next = index + 1 < all.size() ? all.get(index + 1).ordinal() : received;
    return commits.subMap(all.get(index).ordinal(), false, next, true).values().stream()
        .flatMap(List::stream)
        .toList();
  }

  private static int countBefore(int ordinal, List<Receipt> all) {
    int low = 0;
    int high = all.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (all.get(middle).ordinal() < ordinal) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
