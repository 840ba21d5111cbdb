package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Commit;
import dev.keel.lab.checker.Operation.Receiving;
import dev.keel.lab.checker.rules.CommitCoverage;
import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All that one reader or member received and committed, which gives its cursors their meaning. */
final class ClientTrace {
  private final int number;
  private final Map<TopicKey, List<ReceivedRecord>> receipts = new LinkedHashMap<>();
  private final NavigableMap<Integer, List<CallRecord>> commits = new TreeMap<>();
  private final CommitCoverage commitCoverage;
  private int received;

  /**
   * @param own its commits of its own cursors that may have taken effect
   * @param byOthers what other members have billed of its records
   */
  ClientTrace(int number, List<Commit> own, List<CommitCoverage.Cover> byOthers) {
    this.number = number;
    this.commitCoverage =
        new CommitCoverage(
            Stream.concat(own.stream().map(ClientTrace::coverOf), byOthers.stream()).toList());
    for (Commit commit : own) {
      commits
          .computeIfAbsent(commit.cursor().received(), n -> new ArrayList<>())
          .add(commit.call());
    }
  }

  void add(Receiving page, ObservedLogs logs) {
    for (AppRecord event : page.events()) {
      SentRecord record = logs.find(event);
      if (record != null) {
        receipts
            .computeIfAbsent(event.key(), key -> new ArrayList<>())
            .add(new ReceivedRecord(record, this, received, page));
      }
      received++;
    }
  }

  int number() {
    return number;
  }

  CommitCoverage commitCoverage() {
    return commitCoverage;
  }

  Set<TopicKey> keys() {
    return receipts.keySet();
  }

  Stream<ReceivedRecord> all() {
    return receipts.values().stream().flatMap(List::stream);
  }

  List<ReceivedRecord> of(TopicKey key) {
    return receipts.getOrDefault(key, List.of());
  }

  /** The receipts of a key that lie behind one of this client's cursors. */
  List<ReceivedRecord> behind(CursorRef cursor, TopicKey key) {
    List<ReceivedRecord> all = of(key);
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
  List<CallRecord> commitsAfter(List<ReceivedRecord> ofKey, int index) {
    int next = index + 1 < ofKey.size() ? ofKey.get(index + 1).ordinal() : received;
    List<CallRecord> found = new ArrayList<>();
    commits.subMap(ofKey.get(index).ordinal(), false, next, true).values().forEach(found::addAll);
    return found;
  }

  private static CommitCoverage.Cover coverOf(Commit commit) {
    CallRecord call = commit.call();
    long succeeded = call.isOk() ? call.returned() : RecordOutcome.NEVER;
    return new CommitCoverage.Cover(0, commit.cursor().received(), call.invoked(), succeeded);
  }
}
