package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Commit;
import dev.keel.lab.history.Operation.Receiving;
import dev.keel.lab.rules.Covers;
import dev.keel.lab.rules.Fate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All that one reader or member received and committed, which gives its cursors their meaning. */
final class Trail {
  private final int number;
  private final Map<Key, List<Receipt>> receipts = new LinkedHashMap<>();
  private final NavigableMap<Integer, List<Call>> commits = new TreeMap<>();
  private final Covers covers;
  private int received;

  /**
   * @param own its commits of its own cursors that may have taken effect
   * @param byOthers what other members have billed of its records
   */
  Trail(int number, List<Commit> own, List<Covers.Cover> byOthers) {
    this.number = number;
    this.covers =
        new Covers(Stream.concat(own.stream().map(Trail::coverOf), byOthers.stream()).toList());
    for (Commit commit : own) {
      commits
          .computeIfAbsent(commit.cursor().received(), n -> new ArrayList<>())
          .add(commit.call());
    }
  }

  void add(Receiving page, Logs logs) {
    for (Event event : page.events()) {
      Sent record = logs.find(event);
      if (record != null) {
        receipts
            .computeIfAbsent(event.key(), key -> new ArrayList<>())
            .add(new Receipt(record, this, received, page));
      }
      received++;
    }
  }

  int number() {
    return number;
  }

  Covers covers() {
    return covers;
  }

  Set<Key> keys() {
    return receipts.keySet();
  }

  Stream<Receipt> all() {
    return receipts.values().stream().flatMap(List::stream);
  }

  List<Receipt> of(Key key) {
    return receipts.getOrDefault(key, List.of());
  }

  /** The receipts of a key that lie behind one of this client's cursors. */
  List<Receipt> behind(Mark cursor, Key key) {
    List<Receipt> all = of(key);
    int low = 0;
    for (int high = all.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (all.get(middle).ordinal() < cursor.received()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return all.subList(0, low);
  }

  /** The commits, ok or unknown, that cover one of a key's receipts and not the next. */
  List<Call> commitsAfter(List<Receipt> ofKey, int index) {
    int next = index + 1 < ofKey.size() ? ofKey.get(index + 1).ordinal() : received;
    List<Call> found = new ArrayList<>();
    commits.subMap(ofKey.get(index).ordinal(), false, next, true).values().forEach(found::addAll);
    return found;
  }

  private static Covers.Cover coverOf(Commit commit) {
    Call call = commit.call();
    long succeeded = call.isOk() ? call.returned() : Fate.NEVER;
    return new Covers.Cover(0, commit.cursor().received(), call.invoked(), succeeded);
  }
}
