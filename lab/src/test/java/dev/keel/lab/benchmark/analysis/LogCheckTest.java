package dev.keel.lab.benchmark.analysis;

import static dev.keel.lab.benchmark.analysis.TraceFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.analysis.TraceFixture.Planned;
import dev.keel.lab.benchmark.analysis.TraceFixture.Publish;
import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.checker.rules.ViolationKind;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stories of one key that two feeds write. The warm-up has no events. */
class LogCheckTest {
  private static final long LATER = 9_000 * MS;

  @TempDir Path folder;

  private final TraceFixture history =
      new TraceFixture(
          """
      {"feeds": 2, "keys_per_topic": 1, "phases": [{"seconds": 1, "rate": 0}, {"seconds": 5, "rate": 8}]}
      """);

  private final Planned first = history.events.getFirst();

  @Test
  void oneThatCouldNotBeReadIsNotCalledLost() {
    history.log.remove(first);
    history.makeUnreadable(first);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.UNREADABLE, 1L));
  }

  @Test
  void anAcknowledgedEventMustBeStored() {
    history.log.remove(first);

    assertThat(history.judge(folder).violations())
        .singleElement()
        .satisfies(
            found -> {
              assertThat(found.kind()).isEqualTo(ViolationKind.LOST);
              assertThat(found.examples())
                  .singleElement()
                  .asString()
                  .startsWith("event 0 (topic 0, key 0")
                  .endsWith("was acknowledged, but is not in the audit");
            });
  }

  @Test
  void anEventOfUnknownOutcomeMayBeMissingOrLandAtAnyTime() {
    Planned second = history.events.get(1);
    Planned third = history.events.get(2);
    answer(first, CallResult.UNKNOWN, first.nanos());
    answer(second, CallResult.UNKNOWN, second.nanos());
    history.publishes.remove(third);
    history.log.subList(0, 3).clear();
    history.log.addAll(List.of(third, second));

    assertThat(breaches()).isEmpty();
  }

  @Test
  void whatWasDeliveredMustBeStored() {
    answer(first, CallResult.UNKNOWN, LATER);
    history.readerOf(0).reads(history.events, 7);
    history.log.remove(first);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.VANISHED, 1L));
  }

  @Test
  void aRefusedEventMustNotBeStored() {
    answer(first, CallResult.REFUSED, LATER);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.INVENTED, 1L));
  }

  @Test
  void nothingIsStoredOrDeliveredThatWasNotScheduledSo() {
    List<Planned> forged =
        List.of(
            new Planned(999, 0, 0, 0, 0), new Planned(0, 0, 0, 7, 0), new Planned(0, 0, -3, 0, 0));
    history.log.addAll(forged);
    history.readerOf(0).reads(forged, 7);
    history.add(trace -> trace.invented("a bad checksum ✗ ".repeat(1000)));

    assertThat(history.judge(folder).violations())
        .singleElement()
        .satisfies(
            found -> {
              assertThat(found.kind()).isEqualTo(ViolationKind.INVENTED);
              assertThat(found.count()).isEqualTo(7);
              assertThat(found.examples())
                  .hasSize(3)
                  .first()
                  .asString()
                  .startsWith("a bad checksum ✗");
            });
  }

  @Test
  void nothingIsDeliveredBeforeItIsOffered() {
    history.readerOf(0).reads(List.of(first), 0.9);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.INVENTED, 1L));
  }

  @Test
  void nothingIsStoredTwice() {
    history.log.add(first);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.STORED_TWICE, 1L));
  }

  @Test
  void oneFeedsEventsKeepTheirOrderEvenInFlightTogether() {
    answer(swapNeighbours((a, b) -> a.feed() == b.feed()), CallResult.OK, LATER);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.LOG_OUT_OF_ORDER, 1L));
  }

  @Test
  void twoFeedsEventsInFlightTogetherMayTakeEitherOrder() {
    answer(swapNeighbours((a, b) -> a.feed() != b.feed()), CallResult.OK, LATER);

    assertThat(breaches()).isEmpty();
  }

  @Test
  void whatWasAcknowledgedComesBeforeWhatIsOfferedThenUnlessClocksCannotTell() {
    Planned overtaken = swapNeighbours((a, b) -> a.feed() != b.feed());
    answer(overtaken, CallResult.OK, history.events.get(overtaken.id() + 1).nanos() - 10);

    assertThat(TraceFixture.breaches(history.judge(folder, 9)))
        .isEqualTo(Map.of(ViolationKind.LOG_OUT_OF_ORDER, 1L));
    assertThat(TraceFixture.breaches(history.judge(folder, 10))).isEmpty();
  }

  @Test
  void whatWasDeliveredComesBeforeWhatIsOfferedThen() {
    Planned overtaken = swapNeighbours((a, b) -> a.feed() != b.feed());
    answer(overtaken, CallResult.UNKNOWN, LATER);
    history.readerOf(0).holds(overtaken, overtaken.nanos(), overtaken.nanos());

    assertThat(breaches()).containsEntry(ViolationKind.LOG_OUT_OF_ORDER, 1L);
  }

  /** Swaps the first such neighbours in the log, and returns the one that was overtaken. */
  private Planned swapNeighbours(BiPredicate<Planned, Planned> which) {
    int index =
        IntStream.range(0, history.log.size() - 1)
            .filter(i -> which.test(history.log.get(i), history.log.get(i + 1)))
            .findFirst()
            .orElseThrow();
    Collections.swap(history.log, index, index + 1);
    return history.events.get(index);
  }

  private void answer(Planned event, CallResult answer, long atNanos) {
    history.publishes.put(event, new Publish(event.nanos(), atNanos, answer));
  }

  private Map<ViolationKind, Long> breaches() {
    return TraceFixture.breaches(history.judge(folder));
  }
}
