package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingDisk;
import dev.keel.runtime.ForwardingFile;
import dev.keel.storage.format.FileKind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A file rots on the device, while the page cache still has it whole. */
class ScrubBeneathTheCacheTest {
  private static final int COPIES = 10;

  private final Map<String, Bytes> cache = new HashMap<>();
  private final StorageFixture fixture = new StorageFixture(1).through(this::caching).start();

  @ParameterizedTest
  @EnumSource(names = {"CHECKPOINT", "CATALOG"})
  void itIsWrittenAgainBeforeARebootMeetsTheDamage(FileKind kind) {
    for (int number = 0; number < COPIES; number++) {
      fixture.fill(List.of(segment(1, number)), 2, 100);
      fixture.segments().markComplete(segment(1, number));
    }
    fixture.idle();
    String file = fixture.files(kind).getFirst();

    rot(file);
    if (kind == FileKind.CATALOG && fixture.files(kind).contains(file)) {
      rot(file + ".mirror");
    }
    cache.clear();
    fixture.cutPowerAndRestart();

    assertThat(fixture.readOn(segment(1, 0), 0)).hasSize(2);
  }

  private void rot(String file) {
    cache.put(file, fixture.contents(file));
    fixture.flipBit(file, 40);
    fixture.world.runFor(Duration.ofSeconds(30));
  }

  private Disk caching(Disk disk) {
    return new ForwardingDisk(disk) {
      @Override
      public DiskFile open(String name) {
        Bytes cached = cache.get(name);
        if (cached == null) {
          return super.open(name);
        }
        return new ForwardingFile(super.open(name)) {
          @Override
          public void read(long offset, ByteBuffer into) {
            int length = Math.min(into.remaining(), cached.length() - (int) offset);
            into.put(cached.slice((int) offset, length).buffer());
          }
        };
      }

      @Override
      public void rename(String from, String to) {
        super.rename(from, to);
        cache.remove(to);
      }
    };
  }
}
