package dev.keel.lab.checker.recording;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.NewRecord;
import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.History;
import dev.keel.lab.checker.Operation.Fault;
import dev.keel.lab.checker.Operation.Produce;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HistoryRecorderTest {
  private final HistoryRecorder recorder = new HistoryRecorder(() -> 0);

  @Test
  void whatHasNotEndedIsUnknownOrLastsToTheEnd() {
    recorder.faults().begin(FaultEffect.DOWN, List.of("b1"));
    var unused =
        recorder
            .on("left")
            .produceAll(
                "feed", "arrivals", List.of(NewRecord.of("k", "v")), CompletableFuture::new);

    History history = recorder.history();

    CallRecord produce = history.all(Produce.class).findFirst().orElseThrow().call();
    CallRecord fault = history.all(Fault.class).findFirst().orElseThrow().call();
    assertThat(produce.isUnknown()).isTrue();
    assertThat(produce.host()).isEqualTo("left");
    assertThat(fault.returned()).isGreaterThan(produce.invoked());
  }

  @Test
  void noCallEndsAfterTheConclusion() {
    var answer = new CompletableFuture<Done>();
    var early =
        recorder.produceAll("feed", "arrivals", List.of(NewRecord.of("k", "early")), () -> answer);

    recorder.conclude();
    long concluded = recorder.now();
    var late =
        recorder.produceAll("feed", "arrivals", List.of(NewRecord.of("k", "late")), () -> answer);
    answer.complete(Done.DONE);

    assertThat(List.of(early, late)).allMatch(CompletableFuture::isDone);
    assertThat(recorder.history().all(Produce.class).map(Produce::call))
        .singleElement()
        .matches(call -> call.isUnknown() && call.returned() < concluded);
  }

  @Test
  void recordsThatDifferInAnyByteOrHeaderAreToldApartInFewCharacters() {
    byte[] large = new byte[1 << 20];
    byte[] flipped = large.clone();
    flipped[large.length / 2] = 1;
    List<NewRecord> records =
        List.of(
            withValue(large),
            withValue(flipped),
            withValue(new byte[] {-1}),
            withValue(new byte[] {-2}),
            withValue(new byte[0]),
            new NewRecord(Bytes.EMPTY, Bytes.EMPTY, Map.of("a", "1")),
            new NewRecord(Bytes.EMPTY, Bytes.EMPTY, Map.of("a", "2")));

    assertThat(records.stream().map(record -> recorder.eventOf("arrivals", record)))
        .doesNotHaveDuplicates()
        .allMatch(event -> event.value().length() < 30)
        .contains(recorder.eventOf("arrivals", withValue(large.clone())));
  }

  private static NewRecord withValue(byte[] value) {
    return new NewRecord(Bytes.EMPTY, Bytes.wrap(value), Map.of());
  }
}
