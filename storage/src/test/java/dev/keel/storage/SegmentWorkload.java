package dev.keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Random use of a {@link SegmentStore}, with every answer checked against a model. */
final class SegmentWorkload {
  /** Gets one record in each turn, so its end says how many turns survived a crash. */
  private static final SegmentId TURNS = StorageFixture.segment(99, 0);

  private static final int TOPICS = 3;
  private static final int SEGMENTS_IN_USE = 6;

  private final StorageFixture fixture;
  private final int batchesPerLargeOne;
  private final RandomGenerator random;
  private final TurnHistory<Map<SegmentId, ModelCopy>> history =
      new TurnHistory<>(LinkedHashMap::new);
  private int turns;
  private int unanswered;

  SegmentWorkload(StorageFixture fixture, int batchesPerLargeOne) {
    this.batchesPerLargeOne = batchesPerLargeOne;
    this.fixture = fixture;
    this.random = fixture.world.random();
  }

  void turn() {
    turns = history.beginTurn();
    int turn = turns;
    for (int left = random.nextInt(8); left > 0; left--) {
      act(someSegment());
    }
    fixture
        .data()
        .defer(
            () -> {
              fixture.append(TURNS, 1);
              fixture.segments().afterFlush(() -> history.onFlushed(turn));
            });
  }

  boolean isAnswered() {
    return unanswered == 0;
  }

  void checkRecovered() {
    unanswered = 0;
    List<SegmentId> everUsed = List.copyOf(history.model().keySet());
    history.keep(Math.toIntExact(fixture.segments().end(TURNS)));
    everUsed.forEach(this::checkSummary);
  }

  void checkAllRecords() {
    history
        .model()
        .forEach(
            (segment, copy) -> {
              long start = copy.batches.isEmpty() ? 0 : copy.batches.getFirst().position();
              assertThat(fixture.readOn(segment, start)).isEqualTo(copy.batches);
            });
  }

  /** The numbers in use creep upward, and the higher of them are much the quieter. */
  private SegmentId someSegment() {
    int offset = random.nextInt(random.nextInt(SEGMENTS_IN_USE) + 1);
    return StorageFixture.segment(random.nextInt(TOPICS) - 1, turns / 150 + offset);
  }

  private void act(SegmentId segment) {
    SegmentStore store = fixture.segments();
    int dice = random.nextInt(1000);
    if (dice < 700) {
      Batch batch = nextBatch(copy(segment).summary());
      store.append(segment, batch);
      change(segment, copy -> copy.append(batch));
    } else if (dice < 705) {
      store.fence(segment);
      change(segment, ModelCopy::fence);
    } else if (dice < 708) {
      store.markComplete(segment);
      change(segment, ModelCopy::settle);
    } else if (dice < 710) {
      store.delete(segment);
      change(segment, ModelCopy::delete);
    } else if (dice < 713) {
      long lowestKept = segment.number() - 1;
      store.deleteBelow(new SegmentId(segment.topic(), lowestKept));
      LongStream.range(0, lowestKept)
          .forEach(number -> change(new SegmentId(segment.topic(), number), ModelCopy::delete));
    } else if (dice < 900) {
      checkRead(segment);
    } else {
      checkSeek(segment);
    }
    checkSummary(segment);
  }

  private Batch nextBatch(CopySummary summary) {
    return new Batch(
        summary.end() > 0 ? summary.end() : random.nextInt(20),
        random.nextInt(1, 4),
        summary.lastTimestampMillis() + random.nextInt(3),
        new ProducerId(random.nextInt(3)),
        random.nextLong(),
        fixture.randomBytes(
            random.nextInt(random.nextInt(batchesPerLargeOne) == 0 ? 20_000 : 300)));
  }

  private void checkRead(SegmentId segment) {
    long from = random.nextLong(copy(segment).summary().end() + 2);
    long until = from + random.nextInt(1, 50);
    List<Batch> most = copy(segment).read(from, until);
    unanswered++;
    Callback<List<Batch>> check =
        result -> {
          unanswered--;
          switch (result) {
            case Result.Ok<List<Batch>>(var batches) ->
                assertThat(batches)
                    .isNotEmpty()
                    .isEqualTo(most.stream().limit(batches.size()).toList());
            case Result.Failed<List<Batch>>(var failure) -> {
              assertThat(most).isEmpty();
              assertThat(failure.code()).isEqualTo(ErrorCode.MOVED);
            }
          }
        };
    fixture.segments().read(segment, from, until, random.nextInt(4_000), check);
  }

  private void checkSeek(SegmentId segment) {
    long timestampMillis = random.nextLong(copy(segment).summary().lastTimestampMillis() + 2);
    Result<Long> expected = Result.ok(copy(segment).seek(timestampMillis));
    unanswered++;
    Callback<Long> check =
        result -> {
          unanswered--;
          assertThat(result).isEqualTo(expected);
        };
    fixture.segments().seek(segment, timestampMillis, check);
  }

  private void checkSummary(SegmentId segment) {
    assertThat(fixture.segments().summary(segment)).isEqualTo(copy(segment).summary());
    assertThat(fixture.segments().end(segment)).isEqualTo(copy(segment).summary().end());
    assertThat(fixture.segments().isFenced(segment)).isEqualTo(copy(segment).fenced);
  }

  private ModelCopy copy(SegmentId segment) {
    return history.model().getOrDefault(segment, new ModelCopy());
  }

  private void change(SegmentId segment, Consumer<ModelCopy> change) {
    history.apply(model -> change.accept(model.computeIfAbsent(segment, id -> new ModelCopy())));
  }
}
