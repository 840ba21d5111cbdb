package dev.keel.lab.cluster.simulation;

import dev.keel.client.Start;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.History;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.TopicKey;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.group.GroupDescription;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The records and committed cursors at the audit, which must outlive a run's later acts. */
final class AuditedState {
  private final SimCluster cluster;
  private final HistoryRecorder recorder;
  private final List<String> topics;
  private final List<GroupDescription> groups;

  AuditedState(
      SimCluster cluster, HistoryRecorder recorder, List<String> topics, List<String> groups) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.topics = topics;
    this.groups = groups.stream().map(this::describe).toList();
  }

  /** Reads everything again. */
  void checkAfter(String act) {
    checkRecords(act, topics.stream().flatMap(this::readAll).toList());
    groups.forEach(group -> checkCommitted(act, group, describe(group.name().value())));
  }

  /** The recorder notes each id and timestamp, so the checker sees any that has changed. */
  private Stream<AppRecord> readAll(String topic) {
    return recorder.eventsOf(cluster.read(topic, Start.EARLIEST).records()).stream();
  }

  /** A record of unknown outcome may land even now, but only once, and after the audited ones. */
  private void checkRecords(String act, List<AppRecord> read) {
    History history = recorder.history();
    Map<TopicKey, List<AppRecord>> audited =
        byKey(history.all(Operation.Audit.class).flatMap(audit -> audit.events().stream()));
    Set<AppRecord> mayLand =
        history
            .all(Operation.Produce.class)
            .filter(produce -> produce.call().isUnknown())
            .map(Operation.Produce::event)
            .collect(Collectors.toCollection(HashSet::new));
    audited.values().forEach(log -> log.forEach(mayLand::remove));
    Map<TopicKey, List<AppRecord>> found = byKey(read.stream());
    found
        .values()
        .forEach(
            log -> {
              while (!log.isEmpty() && mayLand.remove(log.getLast())) {
                log.removeLast();
              }
            });
    for (TopicKey key :
        Stream.concat(audited.keySet().stream(), found.keySet().stream()).toList()) {
      List<AppRecord> then = audited.getOrDefault(key, List.of());
      List<AppRecord> now = found.getOrDefault(key, List.of());
      if (!now.equals(then)) {
        throw new AssertionError(
            "After " + act + ", " + key + " is " + now + ", and not " + then + ".");
      }
    }
  }

  private static Map<TopicKey, List<AppRecord>> byKey(Stream<AppRecord> records) {
    return records.collect(
        Collectors.groupingBy(
            AppRecord::key, LinkedHashMap::new, Collectors.toCollection(ArrayList::new)));
  }

  private static void checkCommitted(String act, GroupDescription before, GroupDescription after) {
    for (GroupDescription.Committed then : before.topics()) {
      if (after.topics().stream()
          .noneMatch(
              now ->
                  now.id().equals(then.id())
                      && now.positions().max(then.positions()).equals(now.positions()))) {
        throw new AssertionError("After " + act + ", " + then + " has moved back: " + after + ".");
      }
    }
  }

  private GroupDescription describe(String group) {
    return cluster.await(cluster.admin().describeGroup(group)).description();
  }
}
