package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.simulator.Drive;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletedFilesTest {
  private static final SegmentId BULK = segment(1, 1);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aPowerCutBringsNoneBackOntoAFullDevice(long seed) {
    StorageFixture fixture = StorageFixture.unscrubbed(seed).reserving().start();
    Drive drive = fixture.machine.drive();
    fixture.fill(List.of(BULK), 100, 10_000);
    fixture.idle();
    fixture.segments().delete(BULK);
    fixture.idle();
    fixture.fillToTheLastByte();
    long capacityBytes = drive.usedBytes();
    fixture.world.runFor(Duration.ofSeconds(2));

    fixture.machine.cutPower();

    assertThat(drive.usedBytes()).isLessThanOrEqualTo(capacityBytes);
  }
}
