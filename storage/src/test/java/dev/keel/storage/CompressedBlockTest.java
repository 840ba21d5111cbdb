package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.storage.format.FileKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CompressedBlockTest {
  private static final SegmentId SEGMENT = segment(1, 0);
  private static final int BATCHES = 1_000;
  private static final int RECORD_BYTES = 200;

  private final StorageFixture fixture = new StorageFixture(1).start();
  private final List<Batch> batches = new ArrayList<>();

  @BeforeEach
  void writeText() {
    for (int i = 0; i < BATCHES; i++) {
      Bytes text = Bytes.utf8("%08d, ".formatted(i).repeat(RECORD_BYTES / 10));
      batches.add(new Batch(i, 1, i, new ProducerId(7), i, text));
      fixture.segments().append(SEGMENT, batches.getLast());
      fixture.flush();
    }
    fixture.idle();
    fixture.cutPowerAndRestart();
  }

  @Test
  void blocksStayCompressedThroughMergesAndAreFreedWhenDeleted() {
    assertThat(StorageCensus.of(fixture.machine.disk()).mergedFiles()).isPositive();
    assertThat(
            fixture.files(FileKind.SORTED).stream()
                .mapToLong(fixture.machine.drive()::sizeOf)
                .sum())
        .isLessThan(BATCHES * RECORD_BYTES * 2 / 5);
    assertThat(fixture.readOn(SEGMENT, 0)).isEqualTo(batches);

    fixture.segments().delete(SEGMENT);
    fixture.idle();
    assertThat(fixture.files(FileKind.SORTED)).isEmpty();
  }

  @Test
  void damageToACompressedBlockIsFoundByTheScrubAndNeverServed() {
    String file = fixture.files(FileKind.SORTED).getFirst();
    fixture.flipBit(file, FileKind.HEADER_BYTES + 30);
    fixture.idle();

    assertThat(fixture.isDamaged(SEGMENT)).isTrue();
    fixture.assertRepairs(file, Map.of(SEGMENT, batches));
  }
}
