package dev.keel.runtime.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keel.protocol.Invariant;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A directory that this process has to itself until it closes it, or dies. */
public final class RealDisk implements Disk, AutoCloseable {
  private final Path directory;
  private final FileStore device;
  private final DirectoryLock lock;
  private final Set<DiskFile> openFiles = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  private RealDisk(Path directory, FileStore device, DirectoryLock lock) {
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
    try {
      create(directory.toAbsolutePath());
      return new RealDisk(directory, Files.getFileStore(directory), DirectoryLock.take(directory));
    } catch (DirectoryLock.HeldException e) {
      throw new UncheckedIOException(
          "The data directory " + directory + " is in use by another process.", e);
    } catch (IOException e) {
      throw new UncheckedIOException(directory + " is not a directory that can be written.", e);
    }
  }

  @Override
  public List<String> list() {
    return Io.get("list", directory, this::names);
  }

  @Override
  public DiskFile open(String name) {
    Path path = pathOf(name);
    var channel = Io.grow("open", path, () -> Uninterruptible.open(path, CREATE, READ, WRITE));
    DiskFile file = new RealFile(path, channel, openFiles::remove);
    openFiles.add(file);
    return file;
  }

  @Override
  public void rename(String from, String to) {
    Path source = pathOf(from);
    var unused =
        Io.grow(
            "rename", source, () -> Files.move(source, pathOf(to), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) {
    Path path = pathOf(name);
    Io.run("delete", path, () -> Files.deleteIfExists(path));
  }

  @Override
  public long freeBytes() {
    return Io.get("measure", directory, device::getUsableSpace);
  }

  @Override
  public void flushDirectory() {
    Io.run("flush", directory, () -> flush(directory));
  }

  /** Closes every file first, so that nothing is written once another process may be here. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      openFiles.forEach(DiskFile::close);
      Io.run("unlock", directory, lock::release);
    }
  }

  private List<String> names() throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(Files::isRegularFile)
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.equals(DirectoryLock.FILE))
          .sorted()
          .toList();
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
      Files.createDirectories(directory);
      flush(parent);
    }
  }

  private static void flush(Path directory) throws IOException {
    try (var channel = Uninterruptible.open(directory, READ)) {
      channel.force(true);
    }
  }
}
