package dev.keel.runtime.real;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The I/O threads: loops that do nothing but read and write clients' sockets. With many small
 * streams, those system calls are a third of all a broker's work, and would otherwise fall to its
 * busiest loop.
 *
 * <p>An I/O thread that is busy writes more with each call, so one costs less than two. Its turn
 * can grow only to a call for each of its connections, so those decide how many there are.
 */
final class IoThreads {
  private static final int CORES_PER_THREAD = 8;
  private static final int CONNECTIONS_PER_THREAD = 1000;

  private static final class IoThread {
    final RealLoop loop;
    final AtomicInteger connections = new AtomicInteger();

    IoThread(RealLoop loop) {
      this.loop = loop;
    }
  }

  private final RealHost host;
  private final ReadThrottle throttle = new ReadThrottle();
  private final int maxThreads =
      Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD);
  private final List<IoThread> ioThreads = new ArrayList<>();

  IoThreads(RealHost host) {
    this.host = host;
    startThread();
  }

  /** Only the listener's loop may call this. */
  @SuppressWarnings("FutureReturnValueIgnored")
  RealLoop assign(Channel channel) {
    IoThread least =
        Collections.min(ioThreads, Comparator.comparingInt(ioThread -> ioThread.connections.get()));
    IoThread chosen =
        least.connections.get() >= CONNECTIONS_PER_THREAD && ioThreads.size() < maxThreads
            ? startThread()
            : least;
    chosen.connections.incrementAndGet();
    throttle.install(channel);
    channel.closeFuture().addListener(closed -> chosen.connections.decrementAndGet());
    return chosen.loop;
  }

  private IoThread startThread() {
    ioThreads.add(new IoThread(host.newIoThread("io-" + ioThreads.size())));
    return ioThreads.getLast();
  }
}
