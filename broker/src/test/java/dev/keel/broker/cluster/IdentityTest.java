package dev.keel.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.runtime.Disk;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdentityTest {
  private static final BrokerId ONE = new BrokerId("one");

  private final World world = new World(1);
  private final Machine machine = world.addMachine("a");
  private final Disk disk = machine.disk();

  private Identity start(BrokerId broker) {
    return Identity.start(disk, broker, world.random());
  }

  @Test
  void aRestartKeepsTheDiskAndBeginsALaterBoot() {
    Identity first = start(ONE);
    machine.cutPower();
    Identity second = start(ONE);

    assertThat(second.disk()).isEqualTo(first.disk());
    assertThat(second.boot().value()).isGreaterThan(first.boot().value());
  }

  @Test
  void aRestoredDiskDoesNotRepeatABoot() {
    start(ONE);
    Bytes backup = disk.readAll(Identity.FILE).orElseThrow();
    Boot forgotten = start(ONE).boot();
    disk.replace(Identity.FILE, backup);

    assertThat(start(ONE).boot()).isNotEqualTo(forgotten);
  }

  @Test
  void aFirstStartThatWasCutShortLeavesTheDirectoryUsable() {
    disk.open(Identity.FILE + ".new").close();

    assertThat(start(ONE).broker()).isEqualTo(ONE);
  }

  @Test
  void anotherBrokersDirectoryIsRefused() {
    start(ONE);

    assertThatThrownBy(() -> start(new BrokerId("two")))
        .hasMessageContaining("belongs to broker one, not two");
  }

  @Test
  void aDirectoryOfOtherFilesIsRefusedAndLeftAlone() {
    disk.open("journal").close();

    assertThatThrownBy(() -> start(ONE)).hasMessageContaining("no broker's identity");
    assertThat(disk.list()).containsExactly("journal");
  }

  @Test
  void everyFlippedByteAndEveryTruncationIsRefused() {
    start(ONE);
    Bytes sound = disk.readAll(Identity.FILE).orElseThrow();
    for (int i = 0; i < sound.length(); i++) {
      byte[] flipped = sound.toArray();
      flipped[i] ^= 1;
      for (Bytes damaged : List.of(Bytes.wrap(flipped), sound.slice(0, i))) {
        disk.replace(Identity.FILE, damaged);
        assertThatThrownBy(() -> start(ONE)).hasMessageContaining("damaged");
      }
    }
  }
}
