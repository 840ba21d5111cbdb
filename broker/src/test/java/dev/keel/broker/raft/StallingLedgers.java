package dev.keel.broker.raft;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Loop;
import dev.keel.storage.Ledgers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/** Real ledgers, whose news of a flush can be kept back, as if the disk were slow or stuck. */
final class StallingLedgers implements Ledgers {
  private final Ledgers real;
  private final Loop loop;
  private final Queue<Runnable> flushed = new ArrayDeque<>();
  private Duration delay = Duration.ZERO;
  private boolean stuck;

  StallingLedgers(Ledgers real, Loop loop) {
    this.real = real;
    this.loop = loop;
  }

  void slowBy(Duration extra) {
    delay = extra;
  }

  void stick() {
    stuck = true;
  }

  void free() {
    stuck = false;
    loop.execute(this::release);
  }

  @Override
  public void afterFlush(Runnable task) {
    Runnable report =
        () -> {
          flushed.add(task);
          release();
        };
    real.afterFlush(delay.isZero() ? report : () -> loop.schedule(delay, report));
  }

  private void release() {
    while (!stuck && !flushed.isEmpty()) {
      flushed.remove().run();
    }
  }

  @Override
  public Map<VnodeId, List<Bytes>> takeRecovered() {
    return real.takeRecovered();
  }

  @Override
  public void append(VnodeId ledger, Bytes record) {
    real.append(ledger, record);
  }

  @Override
  public void replace(VnodeId ledger, List<Bytes> records) {
    real.replace(ledger, records);
  }

  @Override
  public void onReplaceWanted(Consumer<VnodeId> owner) {
    real.onReplaceWanted(owner);
  }
}
