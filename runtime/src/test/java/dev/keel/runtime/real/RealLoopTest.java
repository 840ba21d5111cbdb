package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Plane;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RealLoopTest {
  private final Loopback net = new Loopback();
  private final Loop loop = net.client;
  private final List<String> ran = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();

  @AfterEach
  void close() {
    net.close();
  }

  static void forever(Consumer<Runnable> submit) {
    submit.accept(() -> forever(submit));
  }

  @Test
  void aDeferredTaskWaitsForAllThatWereReady() throws Exception {
    AtomicInteger count = new AtomicInteger();
    var seen = new CompletableFuture<Integer>();

    loop.execute(
        () -> {
          loop.execute(() -> loop.defer(() -> seen.complete(count.get())));
          IntStream.range(0, 10_000).forEach(i -> loop.execute(count::incrementAndGet));
        });

    assertThat(seen.get()).isEqualTo(10_000);
  }

  @Test
  void aDeferredTaskDoesNotWaitForTasksThatKeepComing() throws Exception {
    loop.execute(
        () -> {
          loop.execute(() -> ran.add("next turn"));
          loop.defer(() -> loop.defer(() -> ran.add("deferred")));
          forever(loop::execute);
          loop.execute(() -> done.complete(true));
        });

    done.get();
    assertThat(ran).containsExactly("deferred", "next turn");
  }

  @Test
  void aLongChainOfDeferredTasksEndsWithNothingElseToWakeTheLoop() throws Exception {
    loop.execute(() -> deferTimes(10_000));

    assertThat(done.get()).isTrue();
  }

  @Test
  void longTimersThatShareATickFireInOrderAndNeverEarlyUnlessCancelled() throws Exception {
    Duration delay = Duration.ofNanos(TimerWheel.SHORTEST_NANOS);
    loop.execute(
        () -> {
          long setNanos = loop.nanoTime();
          List<Timer> timers = new ArrayList<>();
          loop.schedule(delay, () -> ran.add("alone")).cancel();
          loop.schedule(delay, () -> timers.get(2).cancel());
          for (String name : List.of("a", "b", "c", "d")) {
            timers.add(
                loop.schedule(
                    delay,
                    () -> ran.add(loop.nanoTime() - setNanos < delay.toNanos() ? "early" : name)));
          }
          timers.get(1).cancel();
          timers.get(1).cancel();
          loop.schedule(ChronoUnit.FOREVER.getDuration(), () -> ran.add("never"));
          loop.schedule(delay, () -> done.complete(true));
        });

    done.get();
    assertThat(ran).containsExactly("a", "d");
  }

  @Test
  void longTimersOnManyTicksFireInOrderHoweverTheyWereSet() throws Exception {
    Duration least = Duration.ofNanos(TimerWheel.SHORTEST_NANOS);
    loop.execute(
        () -> {
          loop.schedule(
              least.multipliedBy(3),
              () -> {
                ran.add("c");
                loop.schedule(least, () -> done.complete(true));
              });
          loop.schedule(least, () -> ran.add("cancelled")).cancel();
          loop.schedule(least.plusMillis(50), () -> ran.add("a"));
          loop.schedule(least.multipliedBy(2), () -> ran.add("b"));
        });

    done.get();
    assertThat(ran).containsExactly("a", "b", "c");
  }

  @Test
  void timersFireInOrderUnlessCancelled() throws Exception {
    loop.execute(
        () -> {
          loop.schedule(Duration.ofMillis(1), () -> ran.add("first"));
          loop.schedule(Duration.ofMillis(2), () -> ran.add("cancelled")).cancel();
          loop.schedule(Duration.ofSeconds(Long.MAX_VALUE), () -> ran.add("never"));
          loop.schedule(Duration.ofMillis(3), () -> ran.add("second"));
          loop.schedule(Duration.ofMillis(20), () -> done.complete(true));
        });

    done.get();
    assertThat(ran).containsExactly("first", "second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"task", "deferred", "timer", "acceptor", "handler"})
  void anEscapingExceptionStopsEveryLoop(String where) throws Exception {
    Loop other = net.host.newLoop("other");
    var bug = new AssertionError("bug");
    Runnable fail =
        () -> {
          throw bug;
        };
    switch (where) {
      case "task" -> loop.execute(fail);
      case "deferred" -> loop.execute(() -> loop.defer(fail));
      case "timer" -> loop.execute(() -> loop.schedule(Duration.ZERO, fail));
      case "acceptor" ->
          net.serve(
              connection -> {
                throw bug;
              });
      default -> net.serve(connection -> Loopback.onFrame(frame -> fail.run()));
    }
    loop.execute(
        () ->
            net.host
                .network()
                .connect(loop, net.address, Plane.DATA, new RecordingHandler())
                .send(Bytes.EMPTY));

    assertThat(net.fatal.get()).isSameAs(bug);
    loop.execute(() -> ran.add("same loop"));
    other.execute(() -> ran.add("other loop"));
    net.close();
    assertThat(ran).isEmpty();
  }

  @Test
  void closingRunsWhatWasSubmittedAndNothingLater() throws Exception {
    Thread thread = net.onClient(Thread::currentThread);
    loop.execute(() -> loop.defer(() -> ran.add("before")));

    net.close();
    loop.execute(() -> ran.add("after"));

    thread.join();
    assertThat(thread.isDaemon()).isTrue();
    assertThat(ran).containsExactly("before");
  }

  @Test
  void aLoopCanCloseItsOwnHost() throws Exception {
    Thread thread = net.onClient(Thread::currentThread);

    loop.execute(net::close);

    thread.join();
    assertThat(net.fatal).isNotDone();
  }

  @Test
  void anotherThreadMayOnlyExecute() {
    assertThatThrownBy(() -> loop.defer(() -> {})).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> loop.schedule(Duration.ZERO, () -> {}))
        .isInstanceOf(IllegalStateException.class);
  }

  private void deferTimes(int times) {
    loop.defer(times == 0 ? () -> done.complete(true) : () -> deferTimes(times - 1));
  }
}
