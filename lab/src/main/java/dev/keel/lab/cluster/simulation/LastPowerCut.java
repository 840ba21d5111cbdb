package dev.keel.lab.cluster.simulation;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.History;
import dev.keel.lab.checker.LivenessDeadlines;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.TopicKey;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.simulation.faults.FaultCase;
import dev.keel.lab.cluster.simulation.faults.RunLog;
import dev.keel.protocol.group.GroupDescription;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Cuts the power of every broker after the audit, and reads everything again. The audit may have
 * been served from memory, so only this shows that a start can rebuild all that it saw.
 */
final class LastPowerCut {
  private final SimCluster cluster;
  private final HistoryRecorder recorder;
  private final RunLog runLog;

  LastPowerCut(SimCluster cluster, HistoryRecorder recorder, RunLog runLog) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.runLog = runLog;
  }

  void play(List<String> topics, List<String> groups) {
    List<GroupDescription> before = groups.stream().map(this::describe).toList();
    runLog.note("cutting all power");
    runLog.count(FaultCase.LAST_POWER_CUT);
    List<SimBroker> running =
        cluster.brokers().stream().filter(broker -> broker.machine().isRunning()).toList();
    running.forEach(broker -> broker.machine().cutPower());
    running.forEach(SimBroker::start);
    cluster.awaitStatus(ClusterStatus::isServing, LivenessDeadlines.KEEL.recovery());

    checkRecords(topics.stream().flatMap(this::readAll).toList());
    before.forEach(group -> checkCommitted(group, describe(group.name().value())));
  }

  /** The recorder notes each id and timestamp, so the checker sees any that has changed. */
  private Stream<AppRecord> readAll(String topic) {
    return recorder.eventsOf(cluster.read(topic, Start.EARLIEST).records()).stream();
  }

  /** A record of unknown outcome may land even now, but only once, and after the audited ones. */
  private void checkRecords(List<AppRecord> read) {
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
            "The last power cut turned " + key + " from " + then + " into " + now + ".");
      }
    }
  }

  private static Map<TopicKey, List<AppRecord>> byKey(Stream<AppRecord> records) {
    return records.collect(
        Collectors.groupingBy(
            AppRecord::key, LinkedHashMap::new, Collectors.toCollection(ArrayList::new)));
  }

  private static void checkCommitted(GroupDescription before, GroupDescription after) {
    for (GroupDescription.Committed then : before.topics()) {
      if (after.topics().stream()
          .noneMatch(
              now ->
                  now.id().equals(then.id())
                      && now.positions().max(then.positions()).equals(now.positions()))) {
        throw new AssertionError("The last power cut moved " + then + " back: " + after + ".");
      }
    }
  }

  private GroupDescription describe(String group) {
    return cluster.await(cluster.admin().describeGroup(group)).description();
  }
}
