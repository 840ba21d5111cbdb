package dev.keel.lab.benchmark.keel;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Page;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.system.SystemMember;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.Loop;
import dev.keel.runtime.real.HostObserver;
import dev.keel.runtime.real.RealHost;
import dev.keel.runtime.real.tls.TlsContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One process's Keel clients, which share a few loops. */
final class KeelClients implements SystemClients {
  private static final ProducerOptions UNTIL_THE_END =
      ProducerOptions.DEFAULT.withTimeout(Duration.ofHours(1));
  private static final Duration JOIN_LIMIT = Duration.ofMinutes(2);
  private static final int SEEDS = 3;
  private static final int AUDIT_BATCH = 10_000;

  private record Tapped(InternalClient keel, InterceptingNetwork tap) {}

  private final List<Address> brokers;
  private final RealHost host;
  private final List<Loop> loops;
  private final InterceptingNetwork.Totals totals;
  private final Map<String, Tapped> clients = new ConcurrentHashMap<>();
  private final AtomicInteger made = new AtomicInteger();

  KeelClients(List<Address> brokers, int threads, @Nullable TlsContext tls) {
    this.brokers = brokers;
    this.host =
        new RealHost(
            "clients",
            bug -> {
              bug.printStackTrace();
              Runtime.getRuntime().halt(1);
            },
            HostObserver.NONE,
            tls);
    this.loops =
        IntStream.range(0, Math.max(1, threads * 3 / 4))
            .mapToObj(i -> host.newLoop("loop-" + i))
            .toList();
    this.totals = new InterceptingNetwork.Totals(brokers);
  }

  @Override
  public Feed newFeed(int client) {
    Producer producer = client("feeds " + client).keel().producer(UNTIL_THE_END);
    return new Feed() {
      @Override
      public boolean isReady() {
        return producer.hasRoom();
      }

      @Override
      public void send(String topic, byte[] key, byte[] value, Consumer<CallResult> answered) {
        if (!producer.hasRoom()) {
          producer.room().join();
        }
        var unused =
            report(
                producer.send(topic, new NewRecord(Bytes.wrap(key), Bytes.wrap(value), Map.of())),
                answered);
      }
    };
  }

  @Override
  public SystemMember join(
      int client, String group, List<String> topics, SystemMember.Listener listener) {
    Tapped tapped = client("members " + client);
    GroupConsumer consumer = persist(() -> tapped.keel().join(group, topics, Start.EARLIEST));
    return new KeelMember(new GroupName(group), consumer, tapped.tap(), listener);
  }

  /**
   * A reader that is opened afresh and gives nothing at once has asked the writers, and is at the
   * end.
   */
  @Override
  public void audit(String topic, Sink sink) {
    InternalClient keel = client(Thread.currentThread().getName()).keel();
    // This fails if any range has no writer, where a read would only come up short.
    persist(() -> keel.read(topic, Start.LATEST)).close();
    Start from = Start.EARLIEST;
    for (boolean more = true; more; ) {
      Start start = from;
      more = false;
      try (Reader reader = persist(() -> keel.read(topic, start))) {
        for (Page page = persist(() -> reader.poll(AUDIT_BATCH, Duration.ZERO));
            !page.records().isEmpty();
            page = persist(() -> reader.poll(AUDIT_BATCH, Duration.ZERO))) {
          page.records().forEach(record -> pass(record, sink));
          from = Start.from(page.cursor());
          more = true;
        }
      }
    }
  }

  @Override
  public long extraRequests() {
    return totals.extraRequests();
  }

  @Override
  public long[] recordsSent() {
    return totals.recordsSent();
  }

  @Override
  public void close() {
    host.close();
  }

  static void pass(ReadRecord record, Sink sink) {
    sink.accept(record.topic(), record.key().buffer(), record.value().buffer());
  }

  static CompletableFuture<?> report(
      CompletableFuture<?> operation, Consumer<CallResult> answered) {
    return operation.handle(
        (done, thrown) -> {
          answered.accept(
              thrown == null
                  ? CallResult.OK
                  : thrown instanceof KeelException failed && Failure.of(failed).isRefusal()
                      ? CallResult.REFUSED
                      : CallResult.UNKNOWN);
          return Done.DONE;
        });
  }

  static boolean isTransient(CompletionException thrown) {
    return thrown.getCause() instanceof KeelException failed && Failure.of(failed).isTransient();
  }

  /** Tries again as an application would, for as long as the cluster is merely unavailable. */
  private static <T> T persist(Supplier<CompletableFuture<T>> operation) {
    long deadline = System.nanoTime() + JOIN_LIMIT.toNanos();
    while (true) {
      try {
        return operation.get().join();
      } catch (CompletionException e) {
        if (!isTransient(e) || deadline - System.nanoTime() < 0) {
          throw e;
        }
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }

  private Tapped client(String name) {
    return clients.computeIfAbsent(
        name,
        unused -> {
          int number = made.getAndIncrement();
          // A few clients get a loop each. Many are packed, since a busy loop wakes less for each
          // frame.
          int sharing = number < loops.size() ? loops.size() : Math.ceilDiv(2 * loops.size(), 3);
          Loop loop = loops.get(number % sharing);
          InterceptingNetwork tap = new InterceptingNetwork(loop, host.network(), totals);
          // Neighbours on the roster seldom share a machine or a zone.
          int first = ThreadLocalRandom.current().nextInt(brokers.size());
          List<Address> seeds =
              IntStream.range(first, first + Math.min(SEEDS, brokers.size()))
                  .mapToObj(i -> brokers.get(i % brokers.size()))
                  .toList();
          return new Tapped(InternalClient.on(loop, tap, seeds), tap);
        });
  }
}
