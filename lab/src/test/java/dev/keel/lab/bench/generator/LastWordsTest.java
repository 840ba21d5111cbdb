package dev.keel.lab.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.bench.judge.Judge;
import dev.keel.lab.bench.judge.Recorder;
import dev.keel.lab.bench.judge.Scores;
import dev.keel.lab.bench.system.Answer;
import dev.keel.lab.bench.system.Clients;
import dev.keel.lab.workload.Arrivals;
import dev.keel.lab.workload.Cast;
import dev.keel.lab.workload.Span;
import dev.keel.lab.workload.WorkloadFile;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a generator records of answers that come late or out of order. */
class LastWordsTest {
  private static final Cast CAST =
      Cast.of(
          WorkloadFile.parse(
              """
      {"commit_ms": 1000, "phases": [{"seconds": 0.001, "rate": 0}, {"seconds": 5, "rate": 5}]}
      """));

  private static final Clients UNUSED =
      (Clients)
          Proxy.newProxyInstance(
              Clients.class.getClassLoader(),
              new Class<?>[] {Clients.class},
              (self, method, arguments) -> {
                throw new AssertionError(method);
              });

  private final Path folder;
  private final Stage stage;

  /** The last phase has just ended. */
  LastWordsTest(@TempDir Path folder) {
    this.folder = folder;
    stage = new Stage(CAST, UNUSED, new Recorder(folder.resolve("trace"), CAST));
    stage.clock.start(System.nanoTime() - Span.nanos(6));
  }

  @Test
  void anAcknowledgmentAfterTheDrainDoesNotAccuseTheAuditOfALoss() throws InterruptedException {
    FeedClient client = new FeedClient(stage);
    client.addFeed(
        0,
        (topic, key, value, answered) -> {
          if (stage.answered.sum() == 1) {
            stage.end();
          }
          answered.accept(Answer.OK);
        });

    Arrivals arrival = new Arrivals(CAST);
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
    Commits commits = new Commits(stage, 0);
    Consumer<Answer> first = commits.begin(0, 1);
    commits.begin(0, 2).accept(Answer.UNKNOWN);
    first.accept(Answer.OK);
    assertThat(commits.isWanted(2)).isTrue();

    Consumer<Answer> third = commits.begin(0, 3);
    commits.begin(0, 4).accept(Answer.OK);
    third.accept(Answer.UNKNOWN);
    assertThat(commits.isWanted(4)).isFalse();
    stage.recorder.close();
  }

  private Scores judge() {
    stage.recorder.close();
    return Judge.judge(CAST, List.of(folder.resolve("trace")), 0, folder);
  }
}
