package dev.keel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

class DiskTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  /** Everything that a story ends with, over many seeds. */
  private static Set<String> endingsOf(BiFunction<World, Machine, String> story) {
    var endings = new TreeSet<String>();
    for (int seed = 0; seed < 1_000; seed++) {
      var world = new World(seed);
      endings.add(story.apply(world, world.addMachine("a")));
    }
    return endings;
  }

  /** Fills one sector with each letter. */
  private static void write(DiskFile file, String letters) {
    for (int i = 0; i < letters.length(); i++) {
      String sector = letters.substring(i, i + 1).repeat(Sectors.BYTES);
      file.write((long) i * Sectors.BYTES, Bytes.utf8(sector).buffer());
    }
  }

  /** One letter for each sector, and an underscore for one of zeros. */
  private static String read(Machine machine) {
    String text = machine.disk().readAll("f").orElseThrow().toUtf8();
    return text.replaceAll("(.)\\1{511}", "$1").replace('\0', '_');
  }

  @Test
  void unflushedSectorsSurviveAKillButNotAlwaysALaterPowerCut() {
    var endings =
        endingsOf(
            (world, machine) -> {
              machine.disk().replace("f", Bytes.utf8("a".repeat(Sectors.BYTES)));
              write(machine.disk().open("f"), "bc");
              machine.kill();
              assertThat(read(machine)).isEqualTo("bc");
              machine.cutPower();
              return read(machine);
            });

    assertThat(endings).containsExactlyInAnyOrder("a", "a_", "ac", "b", "b_", "bc");
  }

  @Test
  void aPowerCutMayUndoAnyUnflushedEditOfTheDirectory() {
    var endings =
        endingsOf(
            (world, machine) -> {
              machine.disk().replace("old", Bytes.EMPTY);
              machine.disk().open("new");
              machine.disk().delete("old");
              machine.cutPower();
              return String.join(" ", machine.disk().list());
            });

    assertThat(endings).containsExactlyInAnyOrder("", "old", "new", "new old");
  }

  @Test
  void aKillLandsBetweenAnyTwoCallsOfOneTask() {
    var endings =
        endingsOf(
            (world, machine) -> {
              Loop loop = machine.start().newLoop("disk");
              DiskFile file = machine.disk().open("f");
              loop.execute(() -> write(file, "abc"));
              world.runFor(Duration.ofNanos(world.random().nextLong(80_000)));
              machine.kill();
              return read(machine);
            });

    assertThat(endings).containsExactlyInAnyOrder("", "a", "ab", "abc");
  }

  @Test
  void whatFollowsAFlushIsHeardOnlyIfTheFlushHappened() {
    var endings =
        endingsOf(
            (world, machine) -> {
              Host host = machine.start();
              Loop control = host.newLoop("control");
              var heard = new StringBuilder();
              machine.disk().replace("f", Bytes.utf8("old"));
              host.newLoop("disk")
                  .execute(
                      () -> {
                        machine.disk().replace("f", Bytes.utf8("new"));
                        control.execute(() -> heard.append(", acknowledged"));
                      });
              world.runFor(Duration.ofNanos(world.random().nextLong(4_000_000)));
              machine.cutPower();
              world.runFor(SECOND);
              return read(machine) + heard;
            });

    assertThat(endings).containsExactlyInAnyOrder("old", "new", "new, acknowledged");
  }

  @Test
  void aFileThatGrowsAfterATruncationHasZerosInTheGap() {
    Disk disk = new World(1).addMachine("a").disk();
    try (DiskFile file = disk.open("f")) {
      file.write(510, Bytes.utf8("abcde").buffer());
      file.truncate(511);
      file.write(514, Bytes.utf8("z").buffer());
    }

    assertThat(disk.readAll("f").orElseThrow().toUtf8()).isEqualTo("\0".repeat(510) + "a\0\0\0z");
  }

  @Test
  void aDeletedFileCanBeReadUntilItsProcessEnds() {
    Machine machine = new World(1).addMachine("a");
    machine.disk().replace("f", Bytes.utf8("abc"));
    machine.disk().replace("g", Bytes.EMPTY);
    DiskFile file = machine.disk().open("f");
    machine.disk().delete("f");
    assertThat(file.size()).isEqualTo(3);
    assertThat(machine.openFiles()).isEqualTo(1);

    machine.wipe();

    assertThatThrownBy(file::size).isInstanceOf(UncheckedIOException.class);
    assertThat(machine.disk().list()).isEmpty();
  }
}
