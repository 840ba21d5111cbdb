import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.scenario.fixture.JsonEvents;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.record.Zstandard;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Prints the ratio and the CPU time of compression. Run it with the lab's test class path. */
public class CompressionCosts {
  public static void main(String[] arguments) {
    var random = new SplittableRandom(1);
    System.out.println("events,records,plain_bytes,ratio,compress_us,decompress_us");
    measure("json", new JsonEvents(random)::next);
    measure(
        "random",
        () -> {
          byte[] value = new byte[300];
          random.nextBytes(value);
          return new NewRecord(Bytes.utf8("ship-200000000"), Bytes.wrap(value), Map.of());
        });
  }

  static void measure(String name, Supplier<NewRecord> events) {
    for (int records : new int[] {1, 3, 7, 25, 100, 1_000}) {
      List<Bytes> batches =
          Stream.generate(() -> pack(events, records)).limit(50_000 / records).toList();
      for (int round = 0; round < 5; round++) {
        long began = cpuNanos();
        List<Optional<Bytes>> stored = batches.stream().map(Zstandard::compress).toList();
        long compressed = cpuNanos();
        stored.forEach(each -> each.map(bytes -> Zstandard.decompress(bytes, 1 << 20)));
        long inflated = cpuNanos();
        double plainBytes = batches.stream().mapToLong(Bytes::length).sum();
        double storedBytes = 0;
        for (int i = 0; i < batches.size(); i++) {
          storedBytes += stored.get(i).orElse(batches.get(i)).length();
        }
        if (round == 4) {
          System.out.printf(
              "%s,%d,%.0f,%.2f,%.2f,%.2f%n",
              name,
              records,
              plainBytes / batches.size(),
              plainBytes / storedBytes,
              (compressed - began) / 1e3 / batches.size(),
              (inflated - compressed) / 1e3 / batches.size());
        }
      }
    }
  }

  static Bytes pack(Supplier<NewRecord> events, int records) {
    var packer = new RecordPacker(1 << 10);
    Stream.generate(events).limit(records).forEach(packer::add);
    return packer.finish();
  }

  static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
