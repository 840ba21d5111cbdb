package dev.keel.runtime.real;

import dev.keel.protocol.Invariant;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.real.tls.TlsContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loops that are threads, and a network that is TCP. No thread keeps the JVM alive. */
public final class RealHost implements Host, AutoCloseable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final String threadPrefix;
  private final FatalErrorLatch fatalErrorLatch;
  private final HostNameResolver resolver;
  private final Network network;
  private final HostObserver observer;
  private final List<RealLoop> loops = new ArrayList<>();
  private boolean closed;

  /**
   * Makes a host with no threads yet.
   *
   * @param onFatal hears, on the loop where it happened, of the first exception to escape a task, a
   *     timer or a connection's handler. By then no loop will begin another task or send a frame.
   */
  public RealHost(String threadPrefix, Consumer<Throwable> onFatal) {
    this(threadPrefix, onFatal, HostObserver.NONE);
  }

  public RealHost(String threadPrefix, Consumer<Throwable> onFatal, HostObserver observer) {
    this(threadPrefix, onFatal, observer, null);
  }

  /** With {@code tls}, every connection that the host makes or accepts uses TLS. */
  public RealHost(
      String threadPrefix,
      Consumer<Throwable> onFatal,
      HostObserver observer,
      @Nullable TlsContext tls) {
    this(threadPrefix, onFatal, observer, tls, ConnectionLimiter.HANDSHAKE_TIMEOUT);
  }

  RealHost(
      String threadPrefix,
      Consumer<Throwable> onFatal,
      HostObserver observer,
      @Nullable TlsContext tls,
      Duration handshakeTimeout) {
    this.observer = observer;
    this.threadPrefix = threadPrefix;
    this.fatalErrorLatch = new FatalErrorLatch(onFatal);
    this.resolver = new HostNameResolver(new DaemonThreadFactory(threadPrefix + "-resolver"));
    this.network = new RealNetwork(this, resolver, tls, handshakeTimeout);
  }

  @Override
  public Loop newLoop(String name) {
    return start(name, false);
  }

  RealLoop newIoThread(String name) {
    return start(name, true);
  }

  private synchronized RealLoop start(String name, boolean ioThread) {
    Invariant.check(!closed, "a closed host starts no loops");
    RealLoop loop =
        new RealLoop(
            new DaemonThreadFactory(threadPrefix + "-" + name),
            fatalErrorLatch,
            ioThread,
            observer,
            observer.loopStarted(name));
    loops.add(loop);
    return loop;
  }

  @Override
  public Network network() {
    return network;
  }

  /**
   * Runs the tasks that were already submitted, sends what the network will take at once, and
   * closes every socket. It waits for this, unless it is called on one of the loops.
   */
  @Override
  public void close() {
    List<RealLoop> all;
    synchronized (this) {
      closed = true;
      all = List.copyOf(loops);
    }
    resolver.close();
    all.forEach(RealLoop::stop);
    if (all.stream().noneMatch(RealLoop::isCurrent)) {
      all.forEach(loop -> loop.awaitStop(CLOSE_TIMEOUT));
    }
  }
}
