package dev.keel.lab.cluster.chaos;

import static dev.keel.protocol.Invariant.check;

import dev.keel.client.ClientOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.lab.checker.CoverageCase;
import dev.keel.lab.checker.History;
import dev.keel.lab.checker.LivenessDeadlines;
import dev.keel.lab.checker.Verdict;
import dev.keel.lab.checker.file.HistoryFile;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.cluster.traffic.TrafficMix;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One chaos run: rounds of load, faults, healing and checking on real brokers. Only a round's
 * history is ever in memory, and only a few rounds' records on disk.
 */
public final class ChaosRun {
  private static final Duration ROUND = Duration.ofSeconds(75);

  private final ChaosPlan plan;
  private final ChaosCluster chaosCluster;
  private final ChaosLog chaosLog;
  private final ClusterWaiter waiter;
  private final ClusterHealth health;
  private final EarlierRounds earlierRounds;
  private final Map<CoverageCase, Long> reached = new EnumMap<>(CoverageCase.class);
  private int rounds;
  private long reread;

  private ChaosRun(
      ChaosPlan plan, ChaosCluster chaosCluster, InternalClient operator, ChaosLog chaosLog) {
    this.plan = plan;
    this.chaosCluster = chaosCluster;
    this.chaosLog = chaosLog;
    this.waiter = new ClusterWaiter(chaosCluster::exits);
    this.health = new ClusterHealth(operator.clusterAdmin(), chaosCluster.brokers().size(), waiter);
    this.earlierRounds = new EarlierRounds(operator, waiter);
  }

  /** After a breach, {@code directory} is moved to beside itself, so that it outlasts the run. */
  public static ChaosReport run(ChaosPlan plan, Path directory) throws IOException {
    ChaosLog chaosLog = new ChaosLog(directory.resolve("chaos.log"));
    try (ChaosCluster chaosCluster =
            plan.servers().isEmpty()
                ? LocalCluster.start(plan, directory, chaosLog)
                : new RemoteCluster(plan.servers(), chaosLog);
        InternalClient operator =
            InternalClient.connect(
                chaosCluster.brokers().stream()
                    .map(Address::toString)
                    .collect(Collectors.joining(",")),
                ClientOptions.DEFAULT,
                chaosCluster.trust())) {
      return new ChaosRun(plan, chaosCluster, operator, chaosLog).playRounds(directory);
    }
  }

  private ChaosReport playRounds(Path directory) throws IOException {
    // Faults from outside would not wait for a round to be checked, so then there is only one.
    long count =
        plan.servers().isEmpty() ? Math.ceilDiv(plan.length().toMillis(), ROUND.toMillis()) : 1;
    while (rounds < count) {
      rounds++;
      HistoryRecorder recorder = new HistoryRecorder(chaosLog::nanos);
      List<String> violations = play(plan.length().dividedBy(count), recorder);
      if (!violations.isEmpty()) {
        chaosCluster.freeze();
        violations.forEach(chaosLog);
        HistoryFile.write(recorder.history(), directory.resolve("history.jsonl"));
        return report(violations, Files.move(directory, Path.of(directory + "-breach")));
      }
    }
    return report(List.of(), null);
  }

  private List<String> play(Duration length, HistoryRecorder recorder) {
    chaosLog.accept(
        "Round %d begins, on %d brokers".formatted(rounds, chaosCluster.brokers().size()));
    TrafficMix mix =
        RoundTraffic.mix(Long.toString(System.currentTimeMillis(), Character.MAX_RADIX));
    try (RoundClients clients = new RoundClients(chaosCluster, mix, recorder, waiter)) {
      health.awaitWhole();
      clients.createTopics();
      RoundTraffic.begin(clients, chaosCluster.brokers());
      clients.awaitTraffic();
      chaosCluster.injectFaults(
          length, new RoundContext(recorder.faults(), mix.groups(), health, waiter));
      chaosLog.accept("The faults are over");
      health.awaitWhole();

      clients.finish();
      clients.audit();
      return check(mix, recorder.history());
    } catch (RoundFailure breach) {
      return List.of(breach.getMessage() + " The cluster then had " + health.look() + ".");
    }
  }

  private List<String> check(TrafficMix mix, History history) {
    Verdict verdict = history.check(LivenessDeadlines.KEEL.times(plan.slack()));
    verdict
        .reached()
        .forEach((coverageCase, count) -> reached.merge(coverageCase, count, Long::sum));
    if (verdict.violations().isEmpty()) {
      reread += earlierRounds.verify();
      earlierRounds.add(mix, history);
      health.awaitWhole();
      chaosLog.accept(
          "Round %d kept every promise, over %d calls"
              .formatted(rounds, history.operations().size()));
    }
    return verdict.violations().stream()
        .map(violation -> violation.promise() + ": " + violation.evidence())
        .toList();
  }

  private ChaosReport report(List<String> violations, @Nullable Path evidence) {
    return new ChaosReport(
        plan.seed(),
        chaosCluster.brokers().size(),
        rounds,
        violations,
        chaosCluster.faults(),
        chaosCluster.startsWithoutProof(),
        reached,
        reread,
        evidence);
  }
}
