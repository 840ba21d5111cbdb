package dev.keel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.Loop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final World world = new World(1);
  private final Machine machine = world.addMachine("a");
  private final Disk disk = machine.disk();
  private final Drive drive = machine.drive();

  private String read(String file) {
    return disk.readAll(file).orElseThrow().toUtf8();
  }

  @Test
  void aCopyCanBeRestoredMoreThanOnce() {
    disk.replace("f", Bytes.utf8("old"));
    Drive.Copy copy = drive.copy();
    for (int i = 0; i < 2; i++) {
      disk.open("f").write(0, Bytes.utf8("newer").buffer());
      disk.replace("g", Bytes.utf8("new"));

      drive.restore(copy);

      assertThat(disk.list()).containsExactly("f");
      assertThat(read("f")).isEqualTo("old");
    }
  }

  @Test
  void damageFallsOnWhatAFileHoldsAndOutlastsAPowerCut() {
    disk.replace("padded", Bytes.utf8("ab" + "\0".repeat(5_000)));
    disk.replace("spared", Bytes.utf8("abc"));
    disk.replace("short", Bytes.utf8("abc"));

    assertThat(drive.flipSomeBit("padded"::equals)).contains("padded");
    assertThat(drive.truncateSomeFile("short"::equals)).contains("short");
    machine.cutPower();

    assertThat(read("padded")).doesNotStartWith("ab").endsWith("\0".repeat(5_000));
    assertThat(read("short")).isIn("", "a", "ab");
    assertThat(read("spared")).isEqualTo("abc");
  }

  @Test
  void aFullDiskTakesWhatFitsAndThenOnlyOverwrites() {
    drive.limitTo(4);
    DiskFile file = disk.open("f");

    assertThatThrownBy(() -> file.write(0, Bytes.utf8("abcdef").buffer()))
        .isInstanceOf(UncheckedIOException.class);
    file.write(0, Bytes.utf8("x").buffer());

    assertThat(read("f")).isEqualTo("xbcd");
    assertThat(disk.freeBytes()).isZero();
    disk.delete("f");
    assertThat(disk.freeBytes()).isEqualTo(4);
  }

  @Test
  void aFailedFlushCanEndOneProcessAndNotTheWorld() {
    List<RuntimeException> crashes = new ArrayList<>();
    machine.onCrash(crashes::add);
    drive.failNextFlush();

    machine.start().newLoop("disk").execute(() -> disk.replace("f", Bytes.utf8("a")));
    world.runFor(SECOND);

    assertThat(crashes).singleElement().isInstanceOf(UncheckedIOException.class);
    assertThat(machine.isRunning()).isFalse();
    assertThat(disk.list()).doesNotContain("f");
  }

  @Test
  void timersFollowTheMachinesClock() {
    Loop loop = machine.start().newLoop("timers");
    List<Long> seconds = new ArrayList<>();
    machine.clock().runAt(0);
    loop.every(Duration.ofSeconds(4), () -> seconds.add(world.now().toSeconds()));

    world.after(Duration.ofSeconds(10), () -> machine.clock().runAt(1));
    world.after(Duration.ofSeconds(13), () -> machine.clock().runAt(2));
    world.runFor(Duration.ofSeconds(19));

    assertThat(seconds).containsExactly(14L, 16L, 18L);
  }

  @Test
  void theTimeOfDayJumpsAndTheMonotonicClockDoesNot() {
    Loop loop = machine.start().newLoop("clocks");
    long wall = loop.wallMillis();
    long monotonic = loop.nanoTime();

    machine.clock().jump(SECOND.negated());
    assertThat(loop.wallMillis()).isEqualTo(wall - 1_000);
    assertThat(loop.nanoTime()).isEqualTo(monotonic);

    machine.clock().runAt(3);
    world.runFor(SECOND);
    machine.clock().correct();
    assertThat(loop.wallMillis()).isEqualTo(wall + 1_000);
  }

  @Test
  void aSlowMachineTakesTimeOverEachTask() {
    Loop loop = machine.start().newLoop("slow");
    List<Duration> ends = new ArrayList<>();
    machine.slowTasksBy(SECOND);

    for (int i = 0; i < 100; i++) {
      loop.execute(() -> ends.add(world.now()));
    }
    world.runFor(Duration.ofSeconds(100));

    assertThat(ends).hasSize(100);
    assertThat(ends.getLast().toSeconds()).isBetween(30L, 70L);
  }
}
