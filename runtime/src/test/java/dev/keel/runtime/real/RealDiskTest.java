package dev.keel.runtime.real;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RealDiskTest {
  private final Path root;

  RealDiskTest(@TempDir Path root) {
    this.root = root;
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aWriteToAFullDiskSaysSoAndAFailedFlushNeverDoes() throws IOException {
    Files.createSymbolicLink(root.resolve("full"), Path.of("/dev/full"));
    try (RealDisk disk = RealDisk.open(root);
        DiskFile file = disk.open("full")) {
      assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1)))
          .isInstanceOf(DiskFullException.class);
      assertThatThrownBy(file::flush).isExactlyInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileThatCannotBeLookedAtFailsTheListing() throws IOException {
    Files.createSymbolicLink(root.resolve("loop"), root.resolve("loop"));
    try (RealDisk disk = RealDisk.open(root)) {
      assertThatThrownBy(disk::list).isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyItsOwnerMayReadANewDirectoryAndItsFiles() throws IOException {
    Path data = root.resolve("data");
    try (RealDisk disk = RealDisk.open(data)) {
      disk.open("cached").close();
      disk.openUncached("uncached").close();
    }

    assertThat(modeOf(data)).isEqualTo("rwx------");
    assertThat(modeOf(data.resolve("cached"))).isEqualTo("rw-------");
    assertThat(modeOf(data.resolve("uncached"))).isEqualTo("rw-------");
  }

  @Test
  void occupiedSpaceCannotBeCompressed() throws IOException {
    try (RealDisk disk = RealDisk.open(root);
        DiskFile file = disk.open("reserve")) {
      file.occupy(0, 100_000);
    }

    var compressed = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(compressed)) {
      Files.copy(root.resolve("reserve"), out);
    }
    assertThat(compressed.size()).isGreaterThanOrEqualTo(100_000);
  }

  @Test
  void anUncachedFileTakesWritesAndReadsOfAnySizeAnywhere() {
    var random = new SplittableRandom(1);
    byte[] model = new byte[6 << 20];
    try (RealDisk disk = RealDisk.open(root);
        DiskFile file = disk.openUncached("a")) {
      int end = 0;
      for (int step = 0; step < 200; step++) {
        int offset = random.nextInt(4) == 0 ? random.nextInt(end + 1) : end;
        byte[] bytes =
            new byte[random.nextInt(Math.min(model.length - offset, 1 << random.nextInt(24)) + 1)];
        random.nextBytes(bytes);
        file.write(offset, ByteBuffer.wrap(bytes));
        System.arraycopy(bytes, 0, model, offset, bytes.length);
        end = offset + bytes.length;

        int from = random.nextInt(end + 1);
        ByteBuffer read = ByteBuffer.allocate(end - from);
        file.read(from, read);
        assertThat(read.flip()).isEqualTo(ByteBuffer.wrap(model, from, end - from));
      }
      assertThat(disk.readAll("a").orElseThrow().slice(0, end))
          .isEqualTo(Bytes.wrap(model, 0, end));
    }
  }

  @Test
  void withoutDirectIoAnUncachedFileIsAnOrdinaryOne() {
    byte[] contents = new byte[100_001];
    new SplittableRandom(1).nextBytes(contents);
    try (RealDisk disk = RealDisk.open(root, RealDisk.UNSUPPORTED);
        DiskFile file = disk.openUncached("a")) {
      file.write(0, ByteBuffer.wrap(contents));
      file.flush();

      assertThat(disk.readAll("a"))
          .as("with no zeros to fill its last block")
          .contains(Bytes.wrap(contents));
    }
  }

  @Test
  void anUncachedReadStopsAtTheEndOfTheFile() {
    try (RealDisk disk = RealDisk.open(root)) {
      disk.replace("a", Bytes.utf8("short"));
      ByteBuffer read = ByteBuffer.allocate(10_000);
      try (DiskFile file = disk.openUncached("a")) {
        file.read(1, read);
      }

      assertThat(read.flip()).isEqualTo(Bytes.utf8("hort").buffer());
    }
  }

  @Test
  void filesOutliveTheDiskThatWroteThem() throws IOException {
    Path directory = root.resolve("not/yet/made");
    try (RealDisk disk = RealDisk.open(directory)) {
      disk.replace("b", Bytes.utf8("a longer first version"));
      disk.replace("b", Bytes.utf8("second"));
      disk.replace("a", Bytes.EMPTY);
    }
    Files.createDirectory(directory.resolve("lost+found"));

    try (RealDisk disk = RealDisk.open(directory)) {
      assertThat(disk.list()).containsExactly("a", "b");
      assertThat(disk.readAll("b")).contains(Bytes.utf8("second"));
    }
  }

  @Test
  void aReadStopsShortOnlyAtTheEndEvenOfADeletedFile() {
    try (RealDisk disk = RealDisk.open(root);
        DiskFile file = disk.open("f")) {
      file.write(2, Bytes.utf8("abcdef").buffer());
      file.truncate(5);
      disk.delete("f");
      disk.delete("f");
      ByteBuffer read = ByteBuffer.allocate(10);

      file.read(1, read);

      assertThat(read.flip()).isEqualTo(Bytes.utf8("\0abc").buffer());
      assertThat(disk.list()).isEmpty();
    }
  }

  @Test
  void largeTransfersLeaveNoLargeDirectBufferBehind() {
    byte[] contents = new byte[32 << 20];
    new SplittableRandom(1).nextBytes(contents);
    long before = directBytes();
    try (RealDisk disk = RealDisk.open(root)) {
      disk.replace("f", Bytes.wrap(contents));

      assertThat(disk.readAll("f")).contains(Bytes.wrap(contents));
      assertThat(directBytes() - before).isLessThan(contents.length / 4);
    }
  }

  @Test
  void anInterruptNeitherClosesAFileNorIsLost() {
    try (RealDisk disk = RealDisk.open(root)) {
      Thread.currentThread().interrupt();
      disk.replace("f", Bytes.utf8("kept"));
      Optional<Bytes> read = disk.readAll("f");

      assertThat(Thread.interrupted()).isTrue();
      assertThat(read).contains(Bytes.utf8("kept"));
    }
  }

  @Test
  void nothingIsWrittenAfterAClose() {
    RealDisk disk = RealDisk.open(root);
    DiskFile file = disk.open("f");

    disk.close();

    assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1)))
        .isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> disk.delete("f")).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void aLockedDirectoryIsRefusedHereAndInOtherProcesses() throws Exception {
    String refusal = "The data directory " + root + " is in use by another process.";
    RealDisk holder = RealDisk.open(root);

    assertThatThrownBy(() -> RealDisk.open(root)).hasMessage(refusal);
    assertThat(openInAnotherProcess()).isEqualTo(refusal);
    holder.close();
    assertThat(openInAnotherProcess()).isEqualTo("opened");
  }

  @Test
  void aPathThatCannotBeADirectoryIsRefusedInPlainWords() throws IOException {
    Path path = Files.createFile(root.resolve("file")).resolve("data");

    assertThatThrownBy(() -> RealDisk.open(path))
        .hasMessage(path + " is not a directory that can be written.");
  }

  private String openInAnotherProcess() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder(java, "-cp", classPath, Opener.class.getName(), root.toString()).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  private static long directBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .mapToLong(BufferPoolMXBean::getTotalCapacity)
        .sum();
  }

  static final class Opener {
    private Opener() {}

    public static void main(String[] args) {
      try {
        RealDisk.open(Path.of(args[0])).close();
        System.out.print("opened");
      } catch (UncheckedIOException e) {
        System.out.print(e.getMessage());
      }
    }
  }

  private static String modeOf(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
