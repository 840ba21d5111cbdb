package dev.keel.lab.fuzz;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.identity.DataDirectory;
import dev.keel.broker.identity.DiskIdentity;
import dev.keel.broker.identity.WatermarkFiles;
import dev.keel.common.Bytes;
import dev.keel.common.KeelException;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.Host;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.SegmentStore;
import dev.keel.storage.Storage;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.UnknownFormatException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * The files of a data directory. It changes the pinned sample disk, which has a file of every kind,
 * and usually corrects the checksum, so that the decoder behind it is reached. Then it recovers,
 * reads everything, and lets storage sort, compact and scrub.
 */
final class DiskFuzzer implements Fuzzer {
  private static final int SEGMENTS = 16;
  private static final int SEGMENTS_PER_TOPIC = 6;

  /** Bytes of a file that are followed by their CRC32C. */
  private record Chunk(String file, int from, int to) {}

  private final Map<String, byte[]> sample = new TreeMap<>();
  private final List<Chunk> chunks = new ArrayList<>();
  private final ValueGenerator values = new ValueGenerator();

  DiskFuzzer() {
    for (String row : FuzzTarget.linesOf("formats/storage.hex")) {
      String[] words = row.split(" ", -1);
      int at = Integer.parseInt(words[1]);
      byte[] bytes = HexFormat.of().parseHex(words[2]);
      byte[] file = Arrays.copyOf(sample.getOrDefault(words[0], bytes), at + bytes.length);
      System.arraycopy(bytes, 0, file, at, bytes.length);
      sample.put(words[0], file);
    }
    // The first copy of a mirrored file is the one that is read.
    sample.keySet().stream().filter(name -> !name.endsWith(".mirror")).forEach(this::findChunks);
  }

  @Override
  public void run(FuzzInput input) {
    World world = new World(1);
    Machine machine = world.addMachine("broker");
    if (input.oneIn(16)) {
      readIdentityAndWatermarks(machine.disk(), input, world.random());
      return;
    }
    Map<String, byte[]> files = new TreeMap<>();
    sample.forEach((name, bytes) -> files.put(name, bytes.clone()));
    for (int i = 0; i < 4 && input.hasMore(); i++) {
      change(files, input);
    }
    files.forEach((name, bytes) -> write(machine.disk(), name, bytes));
    machine.onCrash(DiskFuzzer::requireExplained);
    try {
      recoverAndRead(machine, world);
    } catch (RuntimeException stopped) {
      requireExplained(stopped);
    }
  }

  private static void recoverAndRead(Machine machine, World world) {
    Host host = machine.start();
    Storage storage =
        Storage.open(
            host,
            machine.disk(),
            host.newLoop("control"),
            host.newLoop("data"),
            StorageSettings.TINY,
            units -> {});
    var unused = storage.raftLogs().takeRecovered();
    for (int round = 0; round < 2 && machine.isRunning(); round++) {
      readAll(storage.segments());
      world.runFor(Duration.ofMillis(1500));
    }
  }

  /** A broker may stop for a file that it names, or for files that contradict an invariant. */
  private static void requireExplained(RuntimeException stopped) {
    if (!(stopped instanceof UncheckedIOException)
        && !String.valueOf(stopped.getMessage()).startsWith("Broken invariant")) {
      throw new AssertionError("Storage stopped without an explanation.", stopped);
    }
  }

  private void change(Map<String, byte[]> files, FuzzInput input) {
    Chunk chunk = input.oneOf(chunks);
    byte[] file = requireNonNull(files.get(chunk.file()));
    if (file.length < chunk.to() + Integer.BYTES) {
      return;
    }
    switch (input.below(16)) {
      case 14 -> files.put(chunk.file(), Arrays.copyOf(file, chunk.from() + input.below(32)));
      case 15 -> input.patch(file, 0, file.length);
      default -> {
        input.patch(file, chunk.from(), chunk.to());
        ByteBuffer.wrap(file).putInt(chunk.to(), checksumOf(file, chunk.from(), chunk.to()));
      }
    }
  }

  private static void readAll(SegmentStore store) {
    for (int number = 0; number < SEGMENTS; number++) {
      var segment = new SegmentId(new TopicId(1 + number / SEGMENTS_PER_TOPIC), number);
      var unused = store.summary(segment);
      store.seek(segment, 1_003, found -> {});
      for (long position = 0; position < Math.min(store.end(segment), 40); position += 3) {
        store.read(segment, position, Long.MAX_VALUE, 1 << 10, batches -> {});
      }
    }
  }

  private void readIdentityAndWatermarks(Disk disk, FuzzInput input, RandomGenerator random) {
    byte[] identity =
        values
            .generate(DiskIdentity.class, input)
            .map(Codec.of(DiskIdentity.class)::encode)
            .orElse(Bytes.utf8("none"))
            .toArray();
    if (input.oneIn(2)) {
      input.patch(identity, 0, identity.length);
    }
    write(disk, "identity", singleRecord(DiskIdentity.FORMAT_VERSION, identity));
    write(disk, "marks-a", singleRecord(1, input.rest()));
    try {
      DataDirectory directory = DataDirectory.claim(disk, new BrokerId("name0"), random);
      directory.checkFeatureLevel(VersionRange.FEATURE_LEVELS);
      directory.begin(3, random);
      var unused = new WatermarkFiles(disk).watermarks();
    } catch (DamageException | UnknownFormatException | KeelException refused) {
      // Each of these is a plain sentence for the operator.
    }
  }

  private static byte[] singleRecord(int version, byte[] body) {
    ByteBuffer file =
        ByteBuffer.allocate(2 * Integer.BYTES + body.length).putInt(0).putInt(version).put(body);
    return file.putInt(0, checksumOf(file.array(), Integer.BYTES, file.capacity())).array();
  }

  /** Finds chunks by their checksums, and so needs to know no format. */
  private void findChunks(String name) {
    ByteBuffer file = ByteBuffer.wrap(requireNonNull(sample.get(name)));
    for (int from = 0; from + Long.BYTES * 2 < file.limit(); from++) {
      if (file.getLong(from) == 0 && file.getLong(from + Long.BYTES) == 0) {
        continue;
      }
      CRC32C checksum = new CRC32C();
      for (int to = from + 1; to + Integer.BYTES <= file.limit(); to++) {
        checksum.update(file.get(to - 1));
        if ((int) checksum.getValue() == file.getInt(to) && to - from > Integer.BYTES) {
          chunks.add(new Chunk(name, from, to));
          from = to + Integer.BYTES - 1;
          break;
        }
      }
    }
  }

  private static int checksumOf(byte[] bytes, int from, int to) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, from, to - from);
    return (int) checksum.getValue();
  }

  private static void write(Disk disk, String name, byte[] bytes) {
    try (DiskFile file = disk.open(name)) {
      file.write(0, ByteBuffer.wrap(bytes));
    }
  }
}
