package dev.keel.runtime;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Done;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Callbacks that wait, for a limited time, to be woken by their key. */
public final class KeyedWaiters<K> {
  private final class Waiter {
    final Callback<Done> done;
    final Timer timer;

    Waiter(K key, Duration limit, Callback<Done> done) {
      this.done = done;
      this.timer = loop.schedule(limit, () -> expire(key, this));
    }

    void complete(Result<Done> result) {
      timer.cancel();
      done.complete(result);
    }
  }

  private final Loop loop;
  private final Failure timeout;
  private final Map<K, Set<Waiter>> waiting = new LinkedHashMap<>();

  public KeyedWaiters(Loop loop, Failure timeout) {
    this.loop = loop;
    this.timeout = timeout;
  }

  public void await(K key, Duration limit, Callback<Done> done) {
    waiting.computeIfAbsent(key, unused -> new LinkedHashSet<>()).add(new Waiter(key, limit, done));
  }

  public void wake(K key) {
    complete(key, Result.ok(Done.DONE));
  }

  public void failAll(Failure failure) {
    List.copyOf(waiting.keySet()).forEach(key -> complete(key, Result.failed(failure)));
  }

  private void complete(K key, Result<Done> result) {
    Set<Waiter> woken = waiting.remove(key);
    if (woken != null) {
      woken.forEach(waiter -> waiter.complete(result));
    }
  }

  private void expire(K key, Waiter waiter) {
    Set<Waiter> others = requireNonNull(waiting.get(key));
    others.remove(waiter);
    if (others.isEmpty()) {
      waiting.remove(key);
    }
    waiter.done.fail(timeout);
  }
}
