package dev.keel.runtime.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/** The kernel's lock on a file in a directory. It ends with the process, however that ends. */
record DirectoryLock(Path path, AsynchronousFileChannel channel) {
  static final String FILE = ".lock";

  /**
   * Closing any descriptor of a file drops the process's lock on it, so a second attempt from
   * within the process must be turned away before it opens one.
   */
  private static final Set<Path> HELD = new HashSet<>();

  static final class HeldException extends IOException {}

  static synchronized DirectoryLock take(Path directory) throws IOException {
    Path path = directory.toRealPath().resolve(FILE);
    if (HELD.contains(path)) {
      throw new HeldException();
    }
    if (!Files.isWritable(directory)) {
      throw new AccessDeniedException(directory.toString());
    }
    AsynchronousFileChannel channel = UninterruptibleFiles.open(path, CREATE, WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new HeldException();
      }
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    HELD.add(path);
    return new DirectoryLock(path, channel);
  }

  void release() throws IOException {
    synchronized (DirectoryLock.class) {
      HELD.remove(path);
      channel.close();
    }
  }
}
