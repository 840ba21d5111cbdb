package dev.keel.runtime.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keel.protocol.Invariant;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** A real directory, which this process has to itself until it closes it, or dies. */
public final class RealDisk implements Disk, AutoCloseable {
  /**
   * The JDK moves a heap buffer through a direct one as large, and the thread then keeps that for
   * good. So it is never shown more than this at a time.
   */
  private static final int TRANSFER_BYTES = 256 << 10;

  /**
   * Linux caches a file in pieces as large as its first writes, and each flush dirties a whole one.
   */
  private static final int SMALL_TRANSFER_BYTES = 16 << 10;

  /** An option that every system refuses. */
  static final OpenOption UNSUPPORTED = new OpenOption() {};

  private final Path directory;
  private final FileStore device;
  private final DirectoryLock lock;
  private final OpenOption direct;
  private final Set<DiskFile> openFiles = ConcurrentHashMap.newKeySet();
  private volatile LongConsumer flushTimes = nanos -> {};
  private volatile boolean closed;

  private RealDisk(Path directory, FileStore device, DirectoryLock lock, OpenOption direct) {
    this.direct = direct;
    this.device = device;
    this.directory = directory;
    this.lock = lock;
  }

  /**
   * Makes the directory if need be, and locks it.
   *
   * @throws UncheckedIOException with a plain sentence, if it is in use or cannot be written
   */
  public static RealDisk open(Path directory) {
    return open(directory, directOption());
  }

  static RealDisk open(Path directory, OpenOption direct) {
    try {
      create(directory.toAbsolutePath());
      return new RealDisk(
          directory, Files.getFileStore(directory), DirectoryLock.take(directory), direct);
    } catch (DirectoryLock.HeldException e) {
      throw new UncheckedIOException(
          "The data directory " + directory + " is in use by another process.", e);
    } catch (IOException e) {
      throw new UncheckedIOException(directory + " is not a directory that can be written.", e);
    }
  }

  /**
   * Reports the nanoseconds that each flush takes, on the thread that flushed, for files opened
   * later.
   */
  public void timeFlushes(LongConsumer listener) {
    flushTimes = listener;
  }

  @Override
  public List<String> list() {
    return FileOperations.get("list", directory, this::names);
  }

  /** A failure to look is not taken for absence, which would pass for a new disk. */
  @Override
  public boolean exists(String name) {
    return !Files.notExists(pathOf(name));
  }

  @Override
  public DiskFile open(String name) {
    return openCached(pathOf(name), TRANSFER_BYTES);
  }

  @Override
  public DiskFile openUncached(String name) {
    Path path = pathOf(name);
    try {
      if (DirectFile.BLOCK_BYTES % device.getBlockSize() == 0) {
        var channel = UninterruptibleFiles.open(path, CREATE, READ, WRITE, direct);
        return new DirectFile(opened(path, channel, Integer.MAX_VALUE));
      }
    } catch (IOException | UnsupportedOperationException e) {
      // This system has no direct I/O. Any other failure will come again.
    }
    return openCached(path, SMALL_TRANSFER_BYTES);
  }

  @Override
  public void rename(String from, String to) {
    Path source = pathOf(from);
    var unused =
        FileOperations.grow(
            "rename", source, () -> Files.move(source, pathOf(to), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) {
    Path path = pathOf(name);
    FileOperations.run("delete", path, () -> Files.deleteIfExists(path));
  }

  @Override
  public long freeBytes() {
    return FileOperations.get("measure", directory, device::getUsableSpace);
  }

  @Override
  public void flushDirectory() {
    FileOperations.run("flush", directory, () -> flush(directory));
  }

  /** Closes every file first, so that nothing is written once another process may be here. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      openFiles.forEach(DiskFile::close);
      FileOperations.run("unlock", directory, lock::release);
    }
  }

  /** It is no part of the Java standard, so a runtime may lack it. */
  private static OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      return UNSUPPORTED;
    }
  }

  private RealFile openCached(Path path, int transferBytes) {
    var channel =
        FileOperations.grow(
            "open", path, () -> UninterruptibleFiles.open(path, CREATE, READ, WRITE));
    return opened(path, channel, transferBytes);
  }

  private RealFile opened(Path path, AsynchronousFileChannel channel, int transferBytes) {
    RealFile file = new RealFile(path, channel, transferBytes, flushTimes, openFiles::remove);
    openFiles.add(file);
    return file;
  }

  private List<String> names() throws IOException {
    List<String> names = new ArrayList<>();
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.toList()) {
        if (!entry.endsWith(DirectoryLock.FILE) && isFile(entry)) {
          names.add(entry.getFileName().toString());
        }
      }
    }
    return names.stream().sorted().toList();
  }

  /** A failure to look is not taken for absence, which would pass for damage. */
  private static boolean isFile(Path entry) throws IOException {
    try {
      return Files.readAttributes(entry, BasicFileAttributes.class).isRegularFile();
    } catch (NoSuchFileException deletedMeanwhile) {
      return false;
    }
  }

  private Path pathOf(String name) {
    Invariant.check(!name.contains("/") && !name.equals(DirectoryLock.FILE), "a name is plain");
    if (closed) {
      throw new UncheckedIOException(new IOException(directory + " has been closed."));
    }
    return directory.resolve(name);
  }

  /** A power cut could undo a new directory, with all in it, until its parent is flushed. */
  private static void create(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      create(parent);
      Files.createDirectories(directory, UninterruptibleFiles.mode(directory, "rwx------"));
      flush(parent);
    }
  }

  private static void flush(Path directory) throws IOException {
    try (var channel = UninterruptibleFiles.open(directory, READ)) {
      channel.force(true);
    }
  }
}
