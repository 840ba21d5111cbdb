package dev.keel.runtime.real;

import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Loop;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Looks up host names on threads of its own, since the system's resolver can block for seconds. */
final class HostNameResolver {
  private static final int THREADS = 4;
  private static final int MAX_WAITING = 4096;
  private static final int IDLE_SECONDS = 10;

  private final ThreadPoolExecutor pool;

  HostNameResolver(ThreadFactory threads) {
    var waiting = new ArrayBlockingQueue<Runnable>(MAX_WAITING);
    pool =
        new ThreadPoolExecutor(THREADS, THREADS, IDLE_SECONDS, TimeUnit.SECONDS, waiting, threads);
    pool.allowCoreThreadTimeOut(true);
  }

  /** Answers on {@code loop}, at once for a literal. An address that is not found is unresolved. */
  void resolve(Address address, Loop loop, Consumer<InetSocketAddress> then) {
    if (NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host())) {
      then.accept(lookUp(address));
      return;
    }
    try {
      pool.execute(
          () -> {
            InetSocketAddress found = lookUp(address);
            loop.execute(() -> then.accept(found));
          });
    } catch (RejectedExecutionException busyOrClosed) {
      then.accept(InetSocketAddress.createUnresolved(address.host(), address.port()));
    }
  }

  static InetSocketAddress lookUp(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }

  void close() {
    pool.shutdownNow();
  }
}
