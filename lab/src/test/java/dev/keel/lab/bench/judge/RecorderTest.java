package dev.keel.lab.bench.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.lab.bench.system.Answer;
import dev.keel.lab.rules.Breach;
import dev.keel.lab.workload.Cast;
import dev.keel.lab.workload.Span;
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

class RecorderTest {
  @TempDir Path folder;

  private final History history =
      new History(
          """
      {"groups": 300, "keys_per_topic": 1, "phases": [{"seconds": 1, "rate": 0}, {"seconds": 4, "rate": 1000}]}
      """);

  /** One key has over a million deliveries here, so the judge also has to take it in parts. */
  @Test
  void noRowIsLostAmongManyThreadsEvenIfTheyAreInterrupted() {
    try (Recorder recorder = new Recorder(trace(), history.cast);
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

    Scores scores = Judge.judge(history.cast, List.of(trace()), 0, folder);

    assertThat(scores.deliveries())
        .isEqualTo(300L * history.events.size())
        .isGreaterThan(1_000_000);
    assertThat(History.breaches(scores)).isEqualTo(Map.of(Breach.INVENTED, 1L));
  }

  @Test
  void aTraceThatWasNotFinishedIsRefused() throws IOException {
    try (Recorder recorder = new Recorder(trace(), history.cast)) {
      recorder.invented("a breach that a cut would hide");
    }
    byte[] whole = Files.readAllBytes(trace());

    for (int length = 0; length < whole.length; length++) {
      Files.write(trace(), Arrays.copyOf(whole, length));
      assertRefused(history.cast);
    }
  }

  @Test
  void aTraceOfAnotherSeedIsRefused() {
    new Recorder(trace(), history.cast).close();

    assertRefused(Cast.of(history.cast.workload().varied(2, 1, 1)));
  }

  @Test
  void aGeneratorThatOffersAnEventEarlyGetsNoScores() {
    history.publishes.put(history.events.getFirst(), new History.Publish(0, 1, Answer.OK));

    assertThatThrownBy(() -> history.judge(folder)).hasMessageContaining("offers no event early");
  }

  @Test
  void aGeneratorThatSendsAnEventTwiceGetsNoScores() {
    history.add(trace -> trace.sent(0, 0, 0, Span.nanos(9), 0, Span.nanos(9), Answer.OK));

    assertThatThrownBy(() -> history.judge(folder)).hasMessageContaining("what is scheduled, once");
  }

  private void assertRefused(Cast cast) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Judge.judge(cast, List.of(trace()), 0, folder))
        .withMessageContaining("not a whole trace");
  }

  private Path trace() {
    return folder.resolve("trace");
  }
}
