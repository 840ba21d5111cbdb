package dev.keel.lab.checker;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Delete;
import dev.keel.lab.checker.Operation.DeleteGroup;
import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * When each topic, or each group, was deleted. A name may be used again, so deletions divide its
 * history into incarnations, which are counted from 0.
 */
final class Deletions {
  /**
   * From the first attempt that may have deleted it, until an answer showed that it was gone. That
   * may be {@link RecordOutcome#NEVER}. A request names the incarnation, so a late one deletes no
   * other.
   */
  private record Interval(long from, long to) {}

  private final Map<String, List<Interval>> intervals = new HashMap<>();

  private <T extends Operation> Deletions(
      Stream<T> attempts, Function<T, String> name, ErrorCode missing) {
    attempts
        .sorted(Comparator.comparingLong(attempt -> attempt.call().invoked()))
        .forEach(attempt -> add(name.apply(attempt), attempt.call(), missing));
  }

  static Deletions ofTopics(History history) {
    return new Deletions(history.all(Delete.class), Delete::topic, ErrorCode.NO_SUCH_TOPIC);
  }

  static Deletions ofGroups(History history) {
    return new Deletions(
        history.all(DeleteGroup.class), DeleteGroup::group, ErrorCode.NO_SUCH_GROUP);
  }

  /** How many deletions of the name were complete before a time. */
  int incarnationAt(String name, long time) {
    return (int) of(name).filter(deletion -> deletion.to() < time).count();
  }

  /** Whether a deletion may have taken effect between two times. */
  boolean mayLieBetween(String name, long from, long to) {
    return of(name).anyMatch(deletion -> deletion.from() <= to && from <= deletion.to());
  }

  /** Whether one surely did. */
  boolean liesBetween(String name, long from, long to) {
    return of(name).anyMatch(deletion -> from < deletion.from() && deletion.to() < to);
  }

  private Stream<Interval> of(String name) {
    return intervals.getOrDefault(name, List.of()).stream();
  }

  private void add(String name, CallRecord attempt, ErrorCode missing) {
    List<Interval> known = intervals.computeIfAbsent(name, unused -> new ArrayList<>());
    long gone =
        attempt.isOk() || attempt.failedWith(missing) ? attempt.returned() : RecordOutcome.NEVER;
    if (!known.isEmpty() && known.getLast().to() == RecordOutcome.NEVER) {
      known.add(new Interval(known.removeLast().from(), gone));
    } else if (!attempt.isRefused()) {
      known.add(new Interval(attempt.invoked(), gone));
    }
  }
}
