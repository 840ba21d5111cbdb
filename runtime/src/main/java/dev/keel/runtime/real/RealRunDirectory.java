package dev.keel.runtime.real;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.runtime.RunDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * One broker's files in a directory of a file system in memory. Brokers may share the directory,
 * since each name begins with a hash of the broker's id and its data directory's path. A clone has
 * its original's id, and containers have one path.
 */
public final class RealRunDirectory implements RunDirectory, AutoCloseable {
  private final Path directory;
  private final String prefix;
  private final Map<String, FileChannel> open = new HashMap<>();

  public RealRunDirectory(Path directory, BrokerId broker, Path data) {
    this.directory = directory;
    this.prefix = prefixOf(broker, data);
  }

  /** How the names of the files of the broker on this data directory begin. */
  public static String prefixOf(BrokerId broker, Path data) {
    String owner = broker + " " + data.toAbsolutePath().normalize();
    return UUID.nameUUIDFromBytes(owner.getBytes(UTF_8)) + ".";
  }

  @Override
  public synchronized Optional<Bytes> read(String name) {
    try {
      return Optional.of(Bytes.wrap(Files.readAllBytes(pathOf(name))));
    } catch (NoSuchFileException missing) {
      return Optional.empty();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public synchronized void write(String name, Bytes contents) {
    try {
      FileChannel file = open.get(name);
      if (file == null) {
        file = create(name);
        open.put(name, file);
      }
      for (ByteBuffer rest = contents.buffer().slice(); rest.hasRemaining(); ) {
        file.write(rest, rest.position());
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public synchronized void delete(String name) {
    try {
      FileChannel file = open.remove(name);
      if (file != null) {
        file.close();
      }
      Files.deleteIfExists(pathOf(name));
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public synchronized void close() {
    try {
      for (FileChannel file : open.values()) {
        file.close();
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private FileChannel create(String name) throws IOException {
    return FileChannel.open(
        pathOf(name),
        Set.of(CREATE, WRITE, NOFOLLOW_LINKS),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  private Path pathOf(String name) {
    return directory.resolve(prefix + name);
  }

  private UncheckedIOException failure(IOException cause) {
    return new UncheckedIOException(
        "Cannot use the run directory %s (%s): choose another with --run-dir."
            .formatted(directory, cause),
        cause);
  }
}
