package dev.keel.broker.raft;

import dev.keel.common.Bytes;
import dev.keel.protocol.Invariant;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Loop;
import dev.keel.storage.RaftLogStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Real Raft logs on a disk that can be slow or stuck. What is written while it is stuck reaches
 * storage only once it is freed, so a crash before then loses it.
 */
final class StallingRaftLogStore implements RaftLogStore {
  private final RaftLogStore real;
  private final Loop loop;
  private final Queue<Runnable> unwritten = new ArrayDeque<>();
  private final Queue<Runnable> flushed = new ArrayDeque<>();
  private Duration delay = Duration.ZERO;
  private boolean stuck;
  private boolean broken;

  StallingRaftLogStore(RaftLogStore real, Loop loop) {
    this.real = real;
    this.loop = loop;
  }

  void slowBy(Duration extra) {
    delay = extra;
  }

  void stick() {
    stuck = true;
  }

  /** From now on each append breaks an invariant. */
  void breakAppends() {
    broken = true;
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
    write(() -> real.afterFlush(delay.isZero() ? report : () -> loop.schedule(delay, report)));
  }

  @Override
  public long journalUnits() {
    return real.journalUnits();
  }

  private void write(Runnable call) {
    unwritten.add(call);
    catchUp();
  }

  private void catchUp() {
    while (!stuck && !unwritten.isEmpty()) {
      unwritten.remove().run();
    }
  }

  private void release() {
    catchUp();
    while (!stuck && !flushed.isEmpty()) {
      flushed.remove().run();
    }
  }

  @Override
  public Map<VnodeId, List<Bytes>> takeRecovered() {
    return real.takeRecovered();
  }

  @Override
  public void append(VnodeId group, Bytes record) {
    Invariant.check(!broken, "appends are sound");
    write(() -> real.append(group, record));
  }

  @Override
  public void replace(VnodeId group, List<Bytes> records) {
    write(() -> real.replace(group, records));
  }

  @Override
  public Map<Long, Bytes> chunksOf(VnodeId group) {
    return real.chunksOf(group);
  }

  @Override
  public void putChunk(VnodeId group, long number, Bytes chunk) {
    write(() -> real.putChunk(group, number, chunk));
  }

  @Override
  public void deleteChunk(VnodeId group, long number) {
    write(() -> real.deleteChunk(group, number));
  }

  @Override
  public void onRewriteRequested(Consumer<VnodeId> owner) {
    real.onRewriteRequested(owner);
  }
}
