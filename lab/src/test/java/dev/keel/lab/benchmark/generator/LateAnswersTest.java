package dev.keel.lab.benchmark.generator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.analysis.RunAnalyzer;
import dev.keel.lab.benchmark.analysis.Scores;
import dev.keel.lab.benchmark.analysis.TraceRecorder;
import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.workload.Arrivals;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.TimeSpan;
import dev.keel.lab.benchmark.workload.WorkloadFile;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a generator records of answers that come late or out of order. */
class LateAnswersTest {
  private static final Population POPULATION =
      Population.of(
          WorkloadFile.parse(
              """
      {"commit_ms": 1000, "phases": [{"seconds": 0.001, "rate": 0}, {"seconds": 5, "rate": 5}]}
      """));

  private static final SystemClients UNUSED =
      (SystemClients)
          Proxy.newProxyInstance(
              SystemClients.class.getClassLoader(),
              new Class<?>[] {SystemClients.class},
              (self, method, arguments) -> {
                throw new AssertionError(method);
              });

  private final Path folder;
  private final GeneratorContext context;

  /** The last phase has just ended. */
  LateAnswersTest(@TempDir Path folder) {
    this.folder = folder;
    context =
        new GeneratorContext(
            POPULATION, UNUSED, new TraceRecorder(folder.resolve("trace"), POPULATION));
    context.clock.start(System.nanoTime() - TimeSpan.nanos(6));
  }

  @Test
  void anAcknowledgmentAfterTheDrainDoesNotAccuseTheAuditOfALoss() throws InterruptedException {
    FeedClient client = new FeedClient(context);
    client.addFeed(
        0,
        (topic, key, value, answered) -> {
          if (context.answered.sum() == 1) {
            context.end();
          }
          answered.accept(CallResult.OK);
        });

    Arrivals arrival = new Arrivals(POPULATION);
    for (int i = 0; i < 3 && arrival.next(); i++) {
      client.enqueue(arrival);
    }
    client.play();

    assertThat(judge().violations())
        .singleElement()
        .satisfies(
            lost -> assertThat(lost.examples()).singleElement().asString().startsWith("event 0 "));
  }

  @Test
  void onlyTheLatestCommitDecidesWhetherAnotherIsWanted() {
    CommitScheduler commits = new CommitScheduler(context, 0);
    Consumer<CallResult> first = commits.begin(0, 1);
    commits.begin(0, 2).accept(CallResult.UNKNOWN);
    first.accept(CallResult.OK);
    assertThat(commits.isWanted(2)).isTrue();

    Consumer<CallResult> third = commits.begin(0, 3);
    commits.begin(0, 4).accept(CallResult.OK);
    third.accept(CallResult.UNKNOWN);
    assertThat(commits.isWanted(4)).isFalse();
    context.recorder.close();
  }

  private Scores judge() {
    context.recorder.close();
    return RunAnalyzer.judge(POPULATION, List.of(folder.resolve("trace")), 0, folder);
  }
}
