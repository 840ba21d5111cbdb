package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Thousands of batches in memory, of segments that are busy, quiet and all but silent. */
class WriteBufferIndexTest {
  private final StorageFixture fixture = new StorageFixture(1, StorageSettings.DEFAULT).start();
  private final Map<SegmentId, List<Batch>> written = new LinkedHashMap<>();

  @BeforeEach
  void append() {
    RandomGenerator random = fixture.world.random();
    for (int i = 0; i < 3_000; i++) {
      SegmentId segment = segment(1, Integer.numberOfTrailingZeros(random.nextInt()));
      written
          .computeIfAbsent(segment, absent -> new ArrayList<>())
          .add(fixture.append(segment, random.nextInt(200)));
    }
  }

  @Test
  void aReadFromAnywhereIsAnsweredAtOnceUpToItsLimit() {
    written.forEach(
        (segment, batches) -> {
          for (int from = 0; from < batches.size(); from++) {
            int until = Math.min(from + 300, batches.size());
            List<Result<List<Batch>>> answers = new ArrayList<>();
            fixture.segments().read(segment, from, until, 1 << 20, answers::add);
            assertThat(answers).containsExactly(Result.ok(batches.subList(from, until)));
          }
        });
  }

  @Test
  void aSearchForAnyTimeIsAnsweredAtOnce() {
    written.forEach(
        (segment, batches) -> {
          for (Batch batch : batches) {
            List<Result<Long>> answers = new ArrayList<>();
            fixture.segments().seek(segment, batch.timestampMillis(), answers::add);
            assertThat(answers).containsExactly(Result.ok(batch.position()));
          }
        });
  }
}
