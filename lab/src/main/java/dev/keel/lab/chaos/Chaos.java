package dev.keel.lab.chaos;

import dev.keel.client.KeelClient;
import dev.keel.lab.history.Deadlines;
import dev.keel.lab.history.HardCase;
import dev.keel.lab.history.History;
import dev.keel.lab.history.Verdict;
import dev.keel.lab.history.file.HistoryFile;
import dev.keel.lab.recording.Recorder;
import dev.keel.lab.traffic.Mix;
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

/** One run. Only a round's history is ever in memory, and only a few rounds' records on disk. */
public final class Chaos {
  private static final Duration ROUND = Duration.ofSeconds(75);

  private final Plan plan;
  private final Ground ground;
  private final Narrator narrator;
  private final Patience patience;
  private final Health health;
  private final Archive archive;
  private final Map<HardCase, Long> reached = new EnumMap<>(HardCase.class);
  private int rounds;
  private long reread;

  private Chaos(Plan plan, Ground ground, KeelClient operator, Narrator narrator) {
    this.plan = plan;
    this.ground = ground;
    this.narrator = narrator;
    this.patience = new Patience(ground::exits);
    this.health = new Health(operator.admin(), ground.brokers().size(), patience);
    this.archive = new Archive(operator, patience);
  }

  /** After a breach, {@code directory} is moved to beside itself, so that it outlasts the run. */
  public static Report run(Plan plan, Path directory) throws IOException {
    Narrator narrator = new Narrator(directory.resolve("chaos.log"));
    try (Ground ground =
            plan.servers().isEmpty()
                ? HomeGround.start(plan, directory, narrator)
                : new FarGround(plan.servers(), narrator);
        KeelClient operator =
            KeelClient.connect(
                ground.brokers().stream()
                    .map(Address::toString)
                    .collect(Collectors.joining(",")))) {
      return new Chaos(plan, ground, operator, narrator).playRounds(directory);
    }
  }

  private Report playRounds(Path directory) throws IOException {
    // Faults from outside would not wait for a round to be checked, so then there is only one.
    long count =
        plan.servers().isEmpty() ? Math.ceilDiv(plan.length().toMillis(), ROUND.toMillis()) : 1;
    while (rounds < count) {
      rounds++;
      Recorder recorder = new Recorder(narrator::nanos);
      List<String> violations = play(plan.length().dividedBy(count), recorder);
      if (!violations.isEmpty()) {
        ground.freeze();
        violations.forEach(narrator);
        HistoryFile.write(recorder.history(), directory.resolve("history.jsonl"));
        return report(violations, Files.move(directory, Path.of(directory + "-breach")));
      }
    }
    return report(List.of(), null);
  }

  private List<String> play(Duration length, Recorder recorder) {
    narrator.accept("Round %d begins, on %d brokers".formatted(rounds, ground.brokers().size()));
    Mix mix = Load.mix(Long.toString(System.currentTimeMillis(), Character.MAX_RADIX));
    try (Clients clients = new Clients(ground, mix, recorder, patience)) {
      health.awaitWhole();
      clients.createTopics();
      Load.begin(clients, ground.brokers());
      clients.awaitProgress();
      ground.suffer(length, new Scene(recorder.faults(), mix.groups(), health, patience));
      narrator.accept("The faults are over");
      health.awaitWhole();

      clients.finish();
      clients.audit();
      return judge(mix, recorder.history());
    } catch (Breach breach) {
      return List.of(breach.getMessage() + " The cluster then had " + health.look() + ".");
    }
  }

  private List<String> judge(Mix mix, History history) {
    Verdict verdict = history.check(Deadlines.KEEL.times(plan.slack()));
    verdict.reached().forEach((hardCase, count) -> reached.merge(hardCase, count, Long::sum));
    if (verdict.violations().isEmpty()) {
      reread += archive.verify();
      archive.add(mix, history);
      health.awaitWhole();
      narrator.accept(
          "Round %d kept every promise, over %d calls"
              .formatted(rounds, history.operations().size()));
    }
    return verdict.violations().stream()
        .map(violation -> violation.promise() + ": " + violation.evidence())
        .toList();
  }

  private Report report(List<String> violations, @Nullable Path evidence) {
    return new Report(
        plan.seed(),
        ground.brokers().size(),
        rounds,
        violations,
        ground.faults(),
        reached,
        reread,
        evidence);
  }
}
