package dev.keel.gateway.json;

import static java.util.Objects.requireNonNull;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.RootStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Reads a cluster's status for problems, the gravest first. */
final class ClusterDiagnosis {
  private static final int NAMES_SHOWN = 5;

  private final ClusterStatus status;
  private final ClusterView view;
  private final List<ClusterProblem> problems = new ArrayList<>();

  private ClusterDiagnosis(ClusterStatus status) {
    this.status = status;
    this.view = status.view();
  }

  static List<ClusterProblem> of(ClusterStatus status) {
    var diagnosis = new ClusterDiagnosis(status);
    diagnosis.checkAvailability();
    diagnosis.checkZones();
    diagnosis.checkBrokers();
    diagnosis.checkReplication();
    return List.copyOf(diagnosis.problems);
  }

  private void checkAvailability() {
    if (view.inMinority()) {
      add(
          "The broker that answered reaches fewer than half of the cluster, so this is only its side.",
          "Start the brokers that are down. If they are running, mend the network, and ask one of them with --server.");
    }
    addFor(
        "Some topics and groups wait for absent brokers, since another started with no proof that it has all its writes. They wait for",
        brokers(view.awaitedDisks()::contains),
        "Start each with its disk, and nothing is lost. If one is gone for good, see keel cluster give-up.");
    if (status.root() == null
        && 2 * view.map().root().disks().stream().filter(view::isUp).count()
            <= view.map().root().disks().size()) {
      add(
          "The root has no majority, so no broker can join or be replaced.",
          "Start the brokers that are down, with their disks. If those are gone, see keel cluster recover root.");
    }
    int vnodes = view.map().ring().vnodes().size();
    if (!status.isServing()) {
      add(
          "%d of %d vnodes have no leader that answers."
              .formatted(vnodes - status.vnodes().size(), vnodes),
          "A vnode needs two of its three replicas: start the brokers that are down, with their disks.");
    }
    addFor(
        "Vnodes that have lost most of their replicas",
        view.vnodesWithoutMajority().stream().map(id -> Integer.toString(id.value())).toList(),
        "Start a lost broker with its disk, and nothing is lost. Otherwise see keel cluster recover vnodes.");
    addFor(
        "Topics with an offline range",
        status.offlineTopics(),
        "Start a lost broker with its disk, and nothing is lost. Otherwise see keel topic describe.");
    if (!status.orphanedTails().isEmpty()) {
      add(
          "Records that may have been acknowledged are in orphaned tails, which no reader gets.",
          "Republish them, and then discard them: see keel orphans --help.");
    }
    addFor(
        "Topics whose retention is paused after a recovery, and deletes nothing",
        status.pausedRetention(),
        "It may be an old one. Check it, and confirm it before the disks fill: see keel topic resume-retention.");
  }

  private void checkZones() {
    Map<String, Boolean> anyUp = new TreeMap<>();
    for (Broker broker : view.map().roster()) {
      if (broker.zone() != null) {
        anyUp.merge(broker.zone().value(), view.isUp(broker.disk()), Boolean::logicalOr);
      }
    }
    anyUp.values().removeIf(up -> up);
    addFor(
        "Zones with no broker up",
        List.copyOf(anyUp.keySet()),
        "With three zones, their copies are not rebuilt elsewhere. Restore the zone, or add brokers in a new one.");
  }

  private void checkBrokers() {
    ClusterMap map = view.map();
    RootStatus root = status.root();
    List<DiskId> unresponsive = root == null ? List.of() : root.unresponsive();
    addFor(
        "Brokers whose disk was given up",
        brokers(view::isGivenUp),
        "Start each again, or add a broker. One that has its old disk starts empty once its orphaned tails are discarded.");
    addFor(
        "Brokers that are down",
        brokers(
            disk ->
                map.isServing(disk)
                    && !view.isGivenUp(disk)
                    && (!view.isUp(disk) || unresponsive.contains(disk))),
        "Read the end of each one's log, and start it again. After --lost-after its data is rebuilt on others.");
    addFor(
        "Brokers that run on another data directory than their own",
        brokers(this::runsOnAnotherDisk),
        "Mount each one's volume, and restart it. If its disk is gone, its log says what it waits for.");
    addFor(
        "Brokers that are lost",
        brokers(disk -> !view.isUp(disk) && !view.isGivenUp(disk) && map.lost().contains(disk)),
        "Their data is rebuilt on others, if there are enough. Start each again, even with an empty directory, or add a broker.");
    addFor(
        "Brokers whose disk is full",
        brokersThatAre(BrokerCondition::full),
        "Add space, shorten a retention by age with keel topic alter, or delete a topic. Never delete a broker's files.");
    if (!view.inMinority()) {
      addFor(
          "Brokers that are degraded",
          brokersThatAre(BrokerCondition::degraded),
          "Their work has moved to others. Each one's log says whether it stalls or its disk is slow.");
    }
  }

  private void checkReplication() {
    if (status.isServing() && status.underReplicated() > 0) {
      add(
          "Segments and Raft groups that lack a complete replica: %d."
              .formatted(status.underReplicated()),
          "Stop no other broker until that is 0. It falls by itself once enough brokers are up and have space.");
    }
  }

  private boolean runsOnAnotherDisk(DiskId disk) {
    Address address = view.map().broker(disk).orElseThrow().address();
    return !view.isUp(disk)
        && view.liveness().values().stream()
            .anyMatch(
                other ->
                    other.up()
                        && other.address().equals(address)
                        && view.map().broker(other.disk()).isEmpty());
  }

  private List<String> brokersThatAre(Predicate<BrokerCondition> test) {
    return brokers(
        disk ->
            view.isUp(disk) && test.test(requireNonNull(view.liveness().get(disk)).condition()));
  }

  private List<String> brokers(Predicate<DiskId> test) {
    return view.map().roster().stream()
        .filter(broker -> test.test(broker.disk()))
        .map(broker -> broker.id().value())
        .toList();
  }

  private void addFor(String subject, List<String> names, String advice) {
    if (!names.isEmpty()) {
      int shown = Math.min(names.size(), NAMES_SHOWN);
      String rest = shown < names.size() ? " and " + (names.size() - shown) + " more" : "";
      add(subject + ": " + String.join(", ", names.subList(0, shown)) + rest + ".", advice);
    }
  }

  private void add(String problem, String advice) {
    problems.add(new ClusterProblem(problem, advice));
  }
}
