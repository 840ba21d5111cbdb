package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Trims a copy at random, among sorts, compactions, others' appends and power cuts. */
class TrimTest {
  private static final SegmentId TRIMMED = segment(1, 1);

  private final List<Batch> kept = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsKeptIsAlwaysReadAndSought(long seed) {
    var fixture = new StorageFixture(seed).start();
    var random = fixture.world.random();
    for (int step = 0; step < 60; step++) {
      switch (random.nextInt(9)) {
        case 0, 1 -> fixture.fill(List.of(segment(2, step)), random.nextInt(8), 20_000);
        case 2 -> trim(fixture, random.nextInt(kept.size() + 3));
        case 3 -> fixture.idle();
        case 4 -> fixture.cutPowerAndRestart();
        default ->
            kept.addAll(
                fixture.fill(List.of(TRIMMED), random.nextInt(4), 20 << random.nextInt(11)));
      }
      assertKept(fixture);
    }

    fixture.segments().delete(TRIMMED);
    fixture.idle();
    assertThat(fixture.segments().end(TRIMMED)).isZero();
  }

  private void trim(StorageFixture fixture, int records) {
    long start = fixture.segments().start(TRIMMED) + records;
    fixture.segments().trim(TRIMMED, start);
    kept.removeIf(batch -> batch.position() < start);
    fixture.flush();
  }

  private void assertKept(StorageFixture fixture) {
    long start = fixture.segments().start(TRIMMED);
    assertThat(fixture.readOn(TRIMMED, start)).isEqualTo(kept);
    assertThat(fixture.readOn(TRIMMED, start - 1)).isEmpty();
    if (!kept.isEmpty()) {
      long time = fixture.world.random().nextLong(kept.getLast().end());
      List<Result<Long>> found = new ArrayList<>();
      fixture.segments().seek(TRIMMED, time, found::add);
      fixture.world.runUntil(() -> !found.isEmpty());
      // It may find a dropped record that is still on the disk, which the topic's floor is over.
      assertThat(found.getFirst().map(position -> Math.max(start, position)))
          .isEqualTo(Result.ok(Math.max(start, time)));
    }
  }
}
