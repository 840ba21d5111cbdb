package dev.keel.lab.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.Host;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.SegmentStore;
import dev.keel.storage.Storage;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.format.FileKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** Pins the bytes of the journal, sorted files, the checkpoint and the flush watermark file. */
class StoragePinTest {
  private static final int ROW_BYTES = 32;
  private static final int SEGMENTS = 12;
  private static final int FINISHED_SEGMENTS = StorageSettings.TINY.sorted().catalogRows();

  @Test
  void storageWritesThePinnedBytes() throws IOException {
    var file = PinnedFile.named("storage.hex");
    String pinned = file.read();
    String current = writeSampleDisk();

    file.check(current, () -> compare(pinned, current));
  }

  @Test
  void aDiskThatReadsDifferentlyIsIncompatible() {
    String sample = writeSampleDisk();
    String otherMagic = sample.replace(" 4b43504b", " 4b43504c");

    assertThat(compare(sample, sample).compatibility()).isEqualTo(Compatibility.COMPATIBLE);
    assertThat(compare(otherMagic, sample).compatibility()).isEqualTo(Compatibility.INCOMPATIBLE);
  }

  private static FormatChange compare(String pinned, String current) {
    try {
      assertThat(new SampleDisk(pinned).contents()).isEqualTo(new SampleDisk(current).contents());
      return new FormatChange(
          Compatibility.COMPATIBLE, List.of("the pinned disk recovers to the same contents"));
    } catch (RuntimeException | AssertionError e) {
      return new FormatChange(Compatibility.INCOMPATIBLE, List.of(e.toString()));
    }
  }

  /** Every kind of change twice: once sorted and checkpointed, and once only in the journal. */
  private static String writeSampleDisk() {
    var disk = new SampleDisk("");
    disk.change(0);
    disk.completeEnoughForACatalogFile();
    for (int i = 0; i < 10; i++) {
      // These are large enough for their journal file to be retained as data.
      disk.append(5, Bytes.wrap(new byte[2 * StorageSettings.TINY.sorted().largeBatchBytes()]));
      disk.world.runFor(Duration.ofMillis(60));
    }
    disk.world.runFor(Duration.ofMillis(5_500));
    disk.change(SEGMENTS / 2);
    disk.world.runFor(Duration.ofMillis(200));
    disk.machine.kill();
    for (FileKind kind : FileKind.values()) {
      assertThat(kind.numbers(disk.machine.disk())).as("files of kind " + kind).isNotEmpty();
    }
    return disk.dump();
  }

  /**
   * Storage, recovered from a hex dump: a row is a file, an offset and bytes, without the zeros.
   */
  private static final class SampleDisk {
    final World world = new World(1);
    final Machine machine = world.addMachine("broker");
    private final Storage storage;

    SampleDisk(String dump) {
      for (String row : dump.lines().toList()) {
        String[] words = row.split(" ", -1);
        try (DiskFile file = machine.disk().open(words[0])) {
          file.write(Long.parseLong(words[1]), ByteBuffer.wrap(HexFormat.of().parseHex(words[2])));
        }
      }
      Host host = machine.start();
      storage =
          Storage.open(
              host,
              machine.disk(),
              host.newLoop("control"),
              host.newLoop("data"),
              StorageSettings.TINY,
              units -> {});
    }

    void change(int first) {
      SegmentStore segments = storage.segments();
      for (int number = first; number < first + 5; number++) {
        append(number, Bytes.utf8("first of " + number));
        append(number, Bytes.utf8("second of " + number));
      }
      segments.fence(segment(first + 2));
      segments.markComplete(segment(first + 3));
      segments.delete(segment(first + 4));
      segments.deleteBelow(segment(first + 1));
      storage.raftLogs().replace(new VnodeId(first), List.of(Bytes.utf8("snapshot")));
      storage.raftLogs().append(new VnodeId(first), Bytes.utf8("entry"));
    }

    void completeEnoughForACatalogFile() {
      for (int number = SEGMENTS; number < SEGMENTS + FINISHED_SEGMENTS; number++) {
        append(number, Bytes.utf8(("compressible " + number).repeat(40)));
        storage.segments().markComplete(segment(number));
      }
    }

    void append(int number, Bytes records) {
      long position = storage.segments().end(segment(number));
      storage
          .segments()
          .append(
              segment(number),
              new Batch(position, 3, 1_000 + position, new ProducerId(7), 20 + position, records));
    }

    List<Object> contents() {
      List<Object> contents = new ArrayList<>();
      contents.add(storage.raftLogs().takeRecovered());
      SegmentStore segments = storage.segments();
      for (int number = 0; number < SEGMENTS + FINISHED_SEGMENTS; number++) {
        SegmentId segment = segment(number);
        contents.add(List.of(segments.summary(segment), segments.isFenced(segment)));
        for (long position = 0; position < segments.end(segment); position += 3) {
          List<Result<List<Batch>>> results = new ArrayList<>();
          segments.read(segment, position, position + 1, 1, results::add);
          world.runUntil(() -> !results.isEmpty());
          contents.add(results);
        }
      }
      return contents;
    }

    String dump() {
      var dump = new StringBuilder();
      for (String name : machine.disk().list()) {
        byte[] bytes = machine.disk().readAll(name).orElseThrow().toArray();
        for (int at = 0; at < bytes.length; at += ROW_BYTES) {
          int end = Math.min(at + ROW_BYTES, bytes.length);
          String hex = HexFormat.of().formatHex(bytes, at, end);
          if (end == bytes.length || !hex.matches("0*")) {
            dump.append(String.format(Locale.ROOT, "%s %05d %s", name, at, hex)).append('\n');
          }
        }
      }
      return dump.toString();
    }

    private static SegmentId segment(int number) {
      return new SegmentId(new TopicId(1 + number / (SEGMENTS / 2)), number);
    }
  }
}
