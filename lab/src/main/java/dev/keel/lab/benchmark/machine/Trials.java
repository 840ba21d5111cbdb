package dev.keel.lab.benchmark.machine;

import dev.keel.protocol.Invariant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;

/** Repeats one bare operation for a while, and gives the nanoseconds that each took. */
final class Trials {
  /** A disk with no real flush would otherwise take gigabytes in a second. */
  private static final long MOST_BYTES = 1 << 30;

  private interface Step {
    void take() throws IOException;
  }

  private Trials() {}

  static Histogram flushedAppends(Path directory, int bytes, Duration length) throws IOException {
    // Random bytes, since a file system may compress or skip zeros.
    byte[] noise = new byte[bytes];
    new SplittableRandom(bytes).nextBytes(noise);
    ByteBuffer block = ByteBuffer.allocateDirect(bytes).put(noise);
    Path path = Files.createTempFile(directory, "flush", null);
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
      return repeat(
          length,
          MOST_BYTES / bytes,
          () -> {
            block.clear();
            while (block.hasRemaining()) {
              file.write(block);
            }
            file.force(false);
          });
    }
  }

  static Histogram roundTrips(Duration length) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket listener = new ServerSocket(0, 1, loopback);
        Socket near = new Socket(loopback, listener.getLocalPort())) {
      Socket far = listener.accept();
      Thread.ofPlatform().name("echo").daemon().start(() -> echo(far));
      near.setTcpNoDelay(true);
      return repeat(
          length,
          Long.MAX_VALUE,
          () -> {
            near.getOutputStream().write(1);
            Invariant.check(near.getInputStream().read() == 1, "the echo answers");
          });
    }
  }

  private static void echo(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.getInputStream().transferTo(socket.getOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Histogram repeat(Duration length, long mostSteps, Step step) throws IOException {
    Histogram nanos = new Histogram(3);
    long start = System.nanoTime();
    long now = start;
    while (now - start < length.toNanos() && nanos.getTotalCount() < mostSteps) {
      long before = now;
      step.take();
      now = System.nanoTime();
      nanos.recordValue(now - before);
    }
    return nanos;
  }
}
