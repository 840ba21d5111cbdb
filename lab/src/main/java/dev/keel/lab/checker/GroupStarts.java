package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Join;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Where each incarnation of a group began each topic. The first join that takes effect decides that
 * for all keys, before it is answered, and what later joins ask for is ignored.
 */
final class GroupStarts {
  private record Subscription(ClientTraces.Group group, String topic) {}

  private final ObservedLogs logs;
  private final ClientTraces traces;
  private final Map<String, List<Join>> joins;
  private final Map<Subscription, List<StartRequest>> candidates = new HashMap<>();

  GroupStarts(History history, ObservedLogs logs, ClientTraces traces) {
    this.logs = logs;
    this.traces = traces;
    this.joins = history.tried(Join.class).collect(Collectors.groupingBy(Join::group));
  }

  /** Checks the first record of each key, and gives the positions at which the keys began. */
  Map<TopicKey, Integer> check(
      ClientTraces.Group group,
      Map<TopicKey, List<ReceivedRecord>> receipts,
      VerdictBuilder findings) {
    Map<TopicKey, Integer> starts = new HashMap<>();
    receipts.values().stream()
        .map(GroupStarts::firstOf)
        .collect(
            Collectors.groupingBy(
                first -> first.event().key().topic(), TreeMap::new, Collectors.toList()))
        .forEach(
            (topic, firsts) -> {
              List<StartRequest> possible = candidatesOf(group, topic);
              if (!possible.stream().allMatch(StartRequest::isEarliest)) {
                check(group, possible, firsts, findings);
                firsts.forEach(
                    first -> starts.put(first.event().key(), Math.max(0, first.position())));
              }
            });
    return starts;
  }

  /** Whether the group may have begun beyond a record. */
  boolean mayPass(ClientTraces.Group group, SentRecord record) {
    return candidatesOf(group, record.event().key().topic()).stream()
        .anyMatch(start -> start.mayPass(record));
  }

  private void check(
      ClientTraces.Group group,
      List<StartRequest> possible,
      List<SentRecord> firsts,
      VerdictBuilder findings) {
    Optional<StartRequest> fitting =
        possible.stream().filter(start -> mismatch(start, firsts).isEmpty()).findFirst();
    if (fitting.isEmpty()) {
      StartRequest.Mismatch wrong = mismatch(possible.getFirst(), firsts).orElseThrow();
      findings.breach(wrong.promise(), "%s, asked for %s, %s", group, possible, wrong.evidence());
    } else if (firsts.stream().anyMatch(first -> first.position() > 0)) {
      findings.reach(
          fitting.get().isLatest() ? CoverageCase.GROUP_FROM_LATEST : CoverageCase.GROUP_FROM_TIME);
    }
  }

  private Optional<StartRequest.Mismatch> mismatch(StartRequest start, List<SentRecord> firsts) {
    return firsts.stream()
        .flatMap(first -> start.mismatch(logs.of(first.event().key()), first).stream())
        .findFirst();
  }

  private List<StartRequest> candidatesOf(ClientTraces.Group group, String topic) {
    return candidates.computeIfAbsent(new Subscription(group, topic), this::find);
  }

  /** A join of unknown outcome may take effect at any time, even in a later incarnation. */
  private List<StartRequest> find(Subscription subscription) {
    List<Join> possible =
        joins.getOrDefault(subscription.group().name(), List.of()).stream()
            .filter(join -> join.topics().contains(subscription.topic()))
            .filter(
                join ->
                    join.call().isUnknown() || traces.groupOf(join).equals(subscription.group()))
            .toList();
    long answered =
        possible.stream()
            .filter(join -> join.call().isOk())
            .mapToLong(join -> join.call().returned())
            .min()
            .orElse(Long.MAX_VALUE);
    return possible.stream()
        .filter(join -> join.call().invoked() < answered)
        .sorted(Comparator.comparing(join -> join.call().isUnknown()))
        .flatMap(join -> StartRequest.of(join.start(), join.call().invoked(), answered).stream())
        .distinct()
        .toList();
  }

  /** The cursor moves only over what was received, so the earliest holder shows where it began. */
  private static SentRecord firstOf(List<ReceivedRecord> receipts) {
    return receipts.stream()
        .min(Comparator.comparingLong(ReceivedRecord::generation))
        .orElseThrow()
        .fate();
  }
}
