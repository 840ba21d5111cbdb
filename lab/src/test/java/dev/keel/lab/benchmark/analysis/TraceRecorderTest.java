package dev.keel.lab.benchmark.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.TimeSpan;
import dev.keel.lab.checker.rules.ViolationKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceRecorderTest {
  @TempDir Path folder;

  private final TraceFixture history =
      new TraceFixture(
          """
      {"groups": 300, "keys_per_topic": 1, "phases": [{"seconds": 1, "rate": 0}, {"seconds": 4, "rate": 1000}]}
      """);

  /** One key has over a million deliveries here, so the analyzer also has to take it in parts. */
  @Test
  void noRowIsLostAmongManyThreadsEvenIfTheyAreInterrupted() {
    try (TraceRecorder recorder = new TraceRecorder(trace(), history.population);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, 300)
          .forEach(
              member ->
                  threads.execute(
                      () -> {
                        Thread.currentThread().interrupt();
                        history.events.forEach(
                            event ->
                                recorder.delivered(
                                    event.id(),
                                    0,
                                    0,
                                    member,
                                    0,
                                    event.id(),
                                    1,
                                    event.nanos(),
                                    event.nanos()));
                      }));
      history.events.forEach(event -> recorder.audited(event.id(), 0, 0));
      recorder.delivered(999_999, 0, 0, 0, 0, 999_999, 1, -5, -5);
    }

    Scores scores = RunAnalyzer.judge(history.population, List.of(trace()), 0, folder);

    assertThat(scores.deliveries())
        .isEqualTo(300L * history.events.size())
        .isGreaterThan(1_000_000);
    assertThat(TraceFixture.breaches(scores)).isEqualTo(Map.of(ViolationKind.INVENTED, 1L));
  }

  @Test
  void aTraceThatWasNotFinishedIsRefused() throws IOException {
    try (TraceRecorder recorder = new TraceRecorder(trace(), history.population)) {
      recorder.invented("a breach that a cut would hide");
    }
    byte[] whole = Files.readAllBytes(trace());

    for (int length = 0; length < whole.length; length++) {
      Files.write(trace(), Arrays.copyOf(whole, length));
      assertRefused(history.population);
    }
  }

  @Test
  void aTraceOfAnotherSeedIsRefused() {
    new TraceRecorder(trace(), history.population).close();

    assertRefused(Population.of(history.population.workload().varied(2, 1, 1)));
  }

  @Test
  void aGeneratorThatOffersAnEventEarlyGetsNoScores() {
    history.publishes.put(history.events.getFirst(), new TraceFixture.Publish(0, 1, CallResult.OK));

    assertThatThrownBy(() -> history.judge(folder)).hasMessageContaining("offers no event early");
  }

  @Test
  void aGeneratorThatSendsAnEventTwiceGetsNoScores() {
    history.add(
        trace -> trace.sent(0, 0, 0, TimeSpan.nanos(9), 0, TimeSpan.nanos(9), CallResult.OK));

    assertThatThrownBy(() -> history.judge(folder)).hasMessageContaining("what is scheduled, once");
  }

  private void assertRefused(Population population) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RunAnalyzer.judge(population, List.of(trace()), 0, folder))
        .withMessageContaining("not a whole trace");
  }

  private Path trace() {
    return folder.resolve("trace");
  }
}
