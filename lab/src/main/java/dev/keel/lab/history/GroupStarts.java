package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Join;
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
  private record Subscription(Trails.Group group, String topic) {}

  private final Logs logs;
  private final Trails trails;
  private final Map<String, List<Join>> joins;
  private final Map<Subscription, List<StartRequest>> candidates = new HashMap<>();

  GroupStarts(History history, Logs logs, Trails trails) {
    this.logs = logs;
    this.trails = trails;
    this.joins = history.tried(Join.class).collect(Collectors.groupingBy(Join::group));
  }

  /** Checks the first record of each key, and gives the positions at which the keys began. */
  Map<Key, Integer> check(Trails.Group group, Map<Key, List<Receipt>> receipts, Findings findings) {
    Map<Key, Integer> starts = new HashMap<>();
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
  boolean mayPass(Trails.Group group, Sent record) {
    return candidatesOf(group, record.event().key().topic()).stream()
        .anyMatch(start -> start.mayPass(record));
  }

  private void check(
      Trails.Group group, List<StartRequest> possible, List<Sent> firsts, Findings findings) {
    Optional<StartRequest> fitting =
        possible.stream().filter(start -> mismatch(start, firsts).isEmpty()).findFirst();
    if (fitting.isEmpty()) {
      StartRequest.Mismatch wrong = mismatch(possible.getFirst(), firsts).orElseThrow();
      findings.breach(wrong.promise(), "%s, asked for %s, %s", group, possible, wrong.evidence());
    } else if (firsts.stream().anyMatch(first -> first.position() > 0)) {
      findings.reach(
          fitting.get().isLatest() ? HardCase.GROUP_FROM_LATEST : HardCase.GROUP_FROM_TIME);
    }
  }

  private Optional<StartRequest.Mismatch> mismatch(StartRequest start, List<Sent> firsts) {
    return firsts.stream()
        .flatMap(first -> start.mismatch(logs.of(first.event().key()), first).stream())
        .findFirst();
  }

  private List<StartRequest> candidatesOf(Trails.Group group, String topic) {
    return candidates.computeIfAbsent(new Subscription(group, topic), this::find);
  }

  /** A join of unknown outcome may take effect at any time, even in a later incarnation. */
  private List<StartRequest> find(Subscription subscription) {
    List<Join> possible =
        joins.getOrDefault(subscription.group().name(), List.of()).stream()
            .filter(join -> join.topics().contains(subscription.topic()))
            .filter(
                join ->
                    join.call().isUnknown() || trails.groupOf(join).equals(subscription.group()))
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
  private static Sent firstOf(List<Receipt> receipts) {
    return receipts.stream()
        .min(Comparator.comparingLong(Receipt::generation))
        .orElseThrow()
        .fate();
  }
}
