package dev.keel.runtime.real;

import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Opens files that an interrupt does not close. A FileChannel closes for everyone when any thread
 * that uses it is interrupted. An AsynchronousFileChannel does not, and with this as its executor
 * it makes the same system calls, on the caller's thread.
 */
final class UninterruptibleFiles extends AbstractExecutorService {
  private UninterruptibleFiles() {}

  /** Only its owner may read a new file, since records are on disk in the clear. */
  static AsynchronousFileChannel open(Path path, OpenOption... options) throws IOException {
    return AsynchronousFileChannel.open(
        path, Set.of(options), new UninterruptibleFiles(), mode(path, "rw-------"));
  }

  /** For a file or a directory that is to be made, where the file system has such permissions. */
  static FileAttribute<?>[] mode(Path path, String permissions) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix")
        ? new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
        }
        : new FileAttribute<?>[0];
  }

  /** The count from a read or a write of such a file, which is over by the time it returns. */
  static int resultOf(Future<Integer> transfer) throws IOException {
    if (transfer.state() == Future.State.FAILED) {
      Throwable cause = transfer.exceptionNow();
      throw cause instanceof IOException failure ? failure : new IOException(cause);
    }
    return transfer.resultNow();
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void shutdown() {}

  @Override
  public List<Runnable> shutdownNow() {
    return List.of();
  }

  @Override
  public boolean isShutdown() {
    return false;
  }

  @Override
  public boolean isTerminated() {
    return false;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return false;
  }
}
