package dev.keel.broker.identity;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The disks that an operator has given up. The set only grows, so brokers merge theirs by gossip,
 * with no need of the root. Any thread may make it, and it then belongs to the control loop.
 */
public final class GivenUpDisks {
  public static final int MAX_DISKS = 16_384;

  private record Saved(List<DiskId> disks) {}

  private static final SingleRecordFile<Saved> FILE =
      new SingleRecordFile<>("given-up", 1, Codec.of(Saved.class));

  private final Disk disk;
  private final Loop loop;
  private final Loop diskLoop;
  private final List<Runnable> listeners = new ArrayList<>();
  private final Set<DiskId> heard = new TreeSet<>();
  private final Set<DiskId> saved = new TreeSet<>();
  private long digest;

  /** Blocks, to read the set. {@code diskLoop} may block too. */
  public GivenUpDisks(Disk disk, Loop control, Loop diskLoop) {
    this.disk = disk;
    this.loop = control;
    this.diskLoop = diskLoop;
    FILE.readIfIntact(disk).ifPresent(found -> takeEffect(found.disks()));
    heard.addAll(saved);
  }

  public boolean contains(@Nullable DiskId other) {
    return other != null && saved.contains(other);
  }

  public List<DiskId> all() {
    return List.copyOf(saved);
  }

  /** Disk ids are random, so different sets have different sums. */
  public long digest() {
    return digest;
  }

  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** They count only once they are on disk, so that no restart makes a broker believe one again. */
  public void add(List<DiskId> disks, Callback<Done> done) {
    if (saved.containsAll(disks)) {
      done.ok(Done.DONE);
      return;
    }
    heard.addAll(disks);
    List<DiskId> all = List.copyOf(heard);
    diskLoop.execute(
        () -> {
          try {
            FILE.replace(disk, new Saved(all));
            loop.execute(
                () -> {
                  takeEffect(all);
                  done.ok(Done.DONE);
                });
          } catch (DiskFullException full) {
            loop.execute(
                () ->
                    done.fail(Failure.unknown(ErrorCode.DISK_FULL, "The broker's disk is full.")));
          }
        });
  }

  private void takeEffect(List<DiskId> disks) {
    if (saved.addAll(disks)) {
      digest = saved.stream().mapToLong(DiskId::value).sum();
      listeners.forEach(Runnable::run);
    }
  }
}
