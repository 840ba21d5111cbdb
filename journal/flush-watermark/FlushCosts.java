import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Times the system calls of one group commit, under each option: java FlushCosts.java DIRECTORY. */
public class FlushCosts {
  static final int GROUPS = 1_500;
  static final int GROUP_BYTES = 8 << 10;
  static final int BLOCK = 4 << 10;
  static final ByteBuffer BYTES = ByteBuffer.allocateDirect(2 << 20).alignedSlice(BLOCK);

  public static void main(String[] args) throws Exception {
    Path directory = Path.of(args[0]);
    FileChannel journal = filled(directory.resolve("journal"), 16);
    FileChannel direct = filled(directory.resolve("direct"), 1);
    FileChannel cached = FileChannel.open(directory.resolve("cached"), CREATE, WRITE);
    ExecutorService other = Executors.newSingleThreadExecutor();
    var process = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    System.out.println("round,option,median_us,p99_us,cpu_us_per_group");
    for (int round = 0; round < 4; round++) {
      for (String option : "none cached serial-fsync parallel-doublewrite same-file-doublewrite".split(" ")) {
        long[] nanos = new long[GROUPS];
        long cpu = process.getProcessCpuTime();
        long synced = System.nanoTime();
        for (int group = 0; group < GROUPS; group++) {
          long slot = (long) group % 2 * GROUP_BYTES;
          long offset = (2L + group) * GROUP_BYTES;
          long began = System.nanoTime();
          switch (option) {
            case "none" -> flush(journal, offset, GROUP_BYTES);
            case "cached" -> {
              flush(journal, offset, GROUP_BYTES);
              cached.write(BYTES.slice(0, 20), 0);
              if (began - synced > 50_000_000) {
                synced = began;
                other.submit((Callable<Void>) () -> { cached.force(false); return null; });
              }
            }
            case "serial-fsync" -> {
              flush(journal, offset, GROUP_BYTES);
              flush(direct, slot, BLOCK);
            }
            case "parallel-doublewrite" -> {
              var copy = other.submit(() -> flush(direct, slot, GROUP_BYTES));
              flush(journal, offset, GROUP_BYTES);
              copy.get();
            }
            default -> {
              journal.write(BYTES.slice(0, GROUP_BYTES), slot);
              flush(journal, offset, GROUP_BYTES);
            }
          }
          nanos[group] = System.nanoTime() - began;
        }
        cpu = process.getProcessCpuTime() - cpu;
        Arrays.sort(nanos);
        System.out.printf("%d,%s,%d,%d,%d%n", round, option, nanos[GROUPS / 2] / 1000, nanos[GROUPS * 99 / 100] / 1000, cpu / GROUPS / 1000);
      }
    }
    other.shutdown();
  }

  static FileChannel filled(Path path, int mebibytes) throws Exception {
    FileChannel file = FileChannel.open(path, CREATE, WRITE, ExtendedOpenOption.DIRECT);
    for (long mebibyte = 0; mebibyte < mebibytes; mebibyte++) {
      flush(file, mebibyte << 20, 1 << 20);
    }
    return file;
  }

  static Void flush(FileChannel file, long offset, int length) throws Exception {
    file.write(BYTES.slice(0, length), offset);
    file.force(false);
    return null;
  }
}
