package dev.keel.broker.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingDisk;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.UnknownFormatException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final BrokerId ONE = new BrokerId("one");

  private final World world = new World(1);
  private final Machine machine = world.addMachine("a");
  private final Disk disk = machine.disk();

  @Test
  void aRestartKeepsTheDiskAndBeginsALaterBoot() {
    DiskIdentity first = start(0);
    machine.cutPower();
    DiskIdentity second = start(0);

    assertThat(second.disk()).isEqualTo(first.disk());
    assertThat(second.boot().value()).isGreaterThan(first.boot().value());
  }

  @Test
  void theIdentityIsScrubbedOnTheDeviceAndNotInThePageCache() {
    start(0);
    Disk cached =
        new ForwardingDisk(disk) {
          @Override
          public DiskFile open(String name) {
            return super.open("cached-" + name);
          }
        };
    disk.replace("cached-identity", disk.readAll("identity").orElseThrow());
    assertThat(DiskIdentity.isIntactOn(cached)).isTrue();

    machine.drive().flipBit("identity", 10);

    assertThat(DiskIdentity.isIntactOn(cached)).isFalse();
  }

  @Test
  void aRestoredDiskDoesNotRepeatABootAndIsBehindIt() {
    start(0);
    var backup = machine.drive().copy();
    DiskIdentity forgotten = start(5);
    machine.drive().restore(backup);

    assertThat(start(5).boot()).isNotEqualTo(forgotten.boot());
    assertThat(start(1000).isBehind(watermarkOf(forgotten, 6))).isTrue();
  }

  @Test
  void aWatermarkIsHeldAgainstTheEndOfItsOwnBoot() {
    DiskIdentity first = start(0);
    start(10);
    DiskIdentity third = start(1000);

    assertThat(third.isBehind(watermarkOf(first, 10))).isFalse();
    assertThat(third.isBehind(watermarkOf(first, 11))).isTrue();
  }

  @Test
  void aWatermarkOfABootTooOldToRememberProvesNoRollback() {
    DiskIdentity first = start(0);
    DiskIdentity last = first;
    for (int run = 1; run < 300; run++) {
      last = start(10L * run);
    }

    assertThat(last.past()).hasSizeLessThan(299);
    assertThat(last.isBehind(watermarkOf(first, 10))).isFalse();
  }

  @Test
  void aJournalThatIsShorterThanAtAnEarlierStartIsDamaged() {
    start(0);
    start(10);

    assertThatThrownBy(() -> start(9)).isInstanceOf(DamageException.class);
  }

  @Test
  void aFirstStartThatWasCutShortLeavesTheDirectoryUsable() {
    disk.open("identity.new").close();

    assertThat(start(0).broker()).isEqualTo(ONE);
  }

  @Test
  void anotherBrokersDirectoryIsRefused() {
    start(0);

    assertThatThrownBy(() -> DataDirectory.claim(disk, new BrokerId("two"), world.random()))
        .hasMessageContaining("belongs to broker one, not two");
  }

  @Test
  void aDirectoryOfOtherFilesIsRefusedAndLeftAlone() {
    disk.open("journal").close();

    assertThatThrownBy(() -> start(0)).hasMessageContaining("no broker's identity");
    assertThat(disk.list()).containsExactly("journal");
  }

  @Test
  void everyFlippedByteAndEveryTruncationOfTheIdentityQuarantinesTheFiles() {
    DiskId old = start(0).disk();
    disk.replace("data", Bytes.utf8("old"));
    var sound = machine.drive().copy();

    for (int i = 0; i < machine.drive().sizeOf("identity"); i++) {
      machine.drive().flipBit("identity", i);
      assertStartsEmptyWithout(old);
      machine.drive().restore(sound);
      machine.drive().truncate("identity", i);
      assertStartsEmptyWithout(old);
      machine.drive().restore(sound);
    }
  }

  @Test
  void aStartClosesADirectoryOfVersion5ToTheBuildThatWroteIt() {
    var released = new SingleRecordFile<>("identity", 5, Codec.of(DiskIdentity.class));
    DiskIdentity identity = start(0);
    released.replace(disk, identity);

    assertThat(start(0).disk()).isEqualTo(identity.disk());
    assertThatThrownBy(() -> released.read(disk)).isInstanceOf(UnknownFormatException.class);
  }

  /** The Raft logs of version 4 would be replayed wrongly. */
  @ParameterizedTest
  @ValueSource(ints = {4, DiskIdentity.FORMAT_VERSION + 1})
  void anIdentityOfAnotherVersionRefusesTheStartAndIsLeftAlone(int version) {
    new SingleRecordFile<>("identity", version, Codec.of(DiskIdentity.class))
        .replace(disk, start(0));

    assertThatThrownBy(() -> start(0)).isInstanceOf(UnknownFormatException.class);
    assertThat(disk.list()).containsExactly("identity");
  }

  @Test
  void aPowerCutAtAnyStepOfAQuarantineLosesNoFileAndLeavesNoneInUse() {
    DiskId old = start(0).disk();
    disk.replace("data", Bytes.utf8("old"));
    Bytes identity = disk.readAll("identity").orElseThrow();
    DataDirectory.claim(disk, ONE, world.random()).quarantine("It is old.");
    var quarantined = machine.drive().copy();

    for (int trial = 0; trial < 1000; trial++) {
      machine.drive().restore(quarantined);
      machine.start().newLoop("main").execute(() -> start(0));
      world.runFor(Duration.ofNanos(world.random().nextLong(6_000_000)));
      machine.cutPower();

      assertStartsEmptyWithout(old);
      assertThat(disk.readAll("aside-1.identity")).contains(identity);
    }
  }

  @Test
  void aSecondQuarantineKeepsTheFirst() {
    start(0);
    for (String contents : List.of("first", "second")) {
      disk.replace("data", Bytes.utf8(contents));
      DataDirectory.claim(disk, ONE, world.random()).quarantine("It is old.");
      start(0);
    }

    assertThat(disk.readAll("aside-1.data")).contains(Bytes.utf8("first"));
    assertThat(disk.readAll("aside-2.data")).contains(Bytes.utf8("second"));
  }

  private DiskIdentity start(long journalUnits) {
    DataDirectory directory = DataDirectory.claim(disk, ONE, world.random());
    directory.begin(journalUnits, world.random());
    return directory.identity();
  }

  private void assertStartsEmptyWithout(DiskId old) {
    assertThat(start(0).disk()).isNotEqualTo(old);
    assertThat(disk.list())
        .filteredOn(file -> !QuarantinedFiles.isQuarantined(file))
        .containsExactly("identity");
    assertThat(disk.readAll("aside-1.data")).contains(Bytes.utf8("old"));
  }

  private static FlushWatermark watermarkOf(DiskIdentity run, long units) {
    return new FlushWatermark(run.disk(), run.boot(), units);
  }
}
