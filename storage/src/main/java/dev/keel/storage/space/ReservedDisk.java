package dev.keel.storage.space;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.ForwardingFile;
import dev.keel.runtime.Loop;
import dev.keel.storage.format.FileKind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A disk that draws on a {@link ReserveFile} when the device is full, whoever filled it.
 *
 * <p>The more essential a kind of file is, the more of the reserve it may use. Sorted files stop
 * first, then the journal, then the checkpoint, which is what frees the other two. The last of the
 * reserve is for the small files that a broker must write to start.
 */
public final class ReservedDisk implements Disk {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final Disk disk;
  private final Loop loop;
  private final ReserveFile reserve;
  private final long coreBytes;
  private final long halfHeadroomBytes;
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicBoolean replenishing = new AtomicBoolean();
  private final AtomicBoolean hasDeleted = new AtomicBoolean();
  private volatile MetadataHeadroom metadata = new MetadataHeadroom();
  private volatile @Nullable SortingReserve sorting;

  /** The reserve grows on {@code loop}, up to half of the headroom, and then as storage needs. */
  public ReservedDisk(Disk disk, Loop loop, long headroomBytes) {
    this.disk = disk;
    this.loop = loop;
    this.halfHeadroomBytes = headroomBytes / 2;
    this.reserve = new ReserveFile(disk, halfHeadroomBytes);
    this.coreBytes = headroomBytes / 32;
    loop.execute(
        () -> {
          replenish();
          loop.every(PERIOD, this::adjust);
        });
  }

  /** Adds to the reserve what is known only once storage is recovered. */
  public void reserveFor(MetadataHeadroom headroom, SortingReserve sortingReserve) {
    metadata = headroom;
    sorting = sortingReserve;
    sortingReserve.holdIn(
        () -> Math.max(0, reserve.bytes() - coreBytes - headroom.bytes()), this::replenishSoon);
  }

  /** Counts as much of the reserve as any file may have. */
  @Override
  public long freeBytes() {
    return disk.freeBytes() + Math.max(0, reserve.bytes() - coreBytes - metadata.checkpointBytes());
  }

  @Override
  public List<String> list() {
    return disk.list().stream().filter(name -> !name.equals(ReserveFile.NAME)).toList();
  }

  @Override
  public boolean exists(String name) {
    return disk.exists(name);
  }

  @Override
  public DiskFile open(String name) {
    return new ReservedFile(name, retryWithReserve(name, 0, () -> disk.open(name)));
  }

  @Override
  public DiskFile openUncached(String name) {
    return new ReservedFile(name, retryWithReserve(name, 0, () -> disk.openUncached(name)));
  }

  @Override
  public void rename(String from, String to) {
    var unused =
        retryWithReserve(
            to,
            0,
            () -> {
              disk.rename(from, to);
              return to;
            });
    replenishSoon();
  }

  /** What this frees is taken back at once, before another user of the device can have it. */
  @Override
  public void delete(String name) {
    disk.delete(name);
    hasDeleted.set(true);
    replenishSoon();
  }

  @Override
  public void flushDirectory() {
    disk.flushDirectory();
  }

  /** What a past burst needed is given back before it would fill the device. */
  private void adjust() {
    reserve.flush();
    SortingReserve recovered = sorting;
    if (recovered != null && disk.freeBytes() < halfHeadroomBytes) {
      reserve.shrinkTo(targetBytes(halfHeadroomBytes));
      recovered.forgetPeak();
      flushDeletions();
    }
    replenishSoon();
  }

  /** A power cut must not bring back files whose space has since gone to other uses. */
  private void flushDeletions() {
    if (hasDeleted.getAndSet(false)) {
      disk.flushDirectory();
    }
  }

  private void replenishSoon() {
    if (!replenishing.getAndSet(true)) {
      loop.execute(this::replenish);
    }
  }

  /** A broker that has written little has little to sort or to free, and needs little reserve. */
  private void replenish() {
    replenishing.set(false);
    long forWrittenBytes = coreBytes * (1 + Math.ceilDiv(writtenBytes.get(), coreBytes));
    long fixedBytes = Math.min(forWrittenBytes, halfHeadroomBytes);
    metadata.setFixedReserveBytes(fixedBytes);
    if (reserve.growTowards(targetBytes(fixedBytes))) {
      replenishSoon();
    }
  }

  /** In whole cores, so that each small append does not cost a write. */
  private long targetBytes(long fixedBytes) {
    SortingReserve recovered = sorting;
    long sortingBytes = recovered == null ? 0 : recovered.wantedBytes(halfHeadroomBytes / 2);
    return metadata.bytes()
        + Math.max(fixedBytes, coreBytes * (1 + Math.ceilDiv(sortingBytes, coreBytes)));
  }

  /** Each release costs an fsync, so they double where the write's own size is not enough. */
  private <T> T retryWithReserve(String name, long bytes, Supplier<T> attempt) {
    for (long wantedBytes = bytes; ; wantedBytes = 2 * wantedBytes + 1) {
      try {
        return attempt.get();
      } catch (DiskFullException e) {
        if (!reserve.release(wantedBytes, floorFor(name))) {
          throw e;
        }
      }
    }
  }

  private long floorFor(String name) {
    if (FileKind.SORTED.owns(name) || FileKind.CATALOG.owns(name)) {
      return coreBytes + metadata.checkpointBytes();
    }
    if (FileKind.JOURNAL.owns(name)) {
      return coreBytes / 2 + metadata.checkpointBytes();
    }
    return FileKind.CHECKPOINT.owns(name) ? coreBytes / 4 : 0;
  }

  private final class ReservedFile extends ForwardingFile {
    private final String name;
    private long unflushedBytes;

    ReservedFile(String name, DiskFile file) {
      super(file);
      this.name = name;
    }

    /**
     * A long write comes a buffer at a time. It asks for as much again as it has written, or each
     * buffer would cost a release, whose fsync holds up the journal.
     */
    @Override
    public void write(long offset, ByteBuffer from) {
      int length = from.remaining();
      var unused =
          retryWithReserve(
              name,
              Math.max(length, unflushedBytes),
              () -> {
                super.write(offset, from.duplicate());
                return from;
              });
      from.position(from.limit());
      unflushedBytes += length;
      writtenBytes.addAndGet(length);
    }

    @Override
    public void flush() {
      super.flush();
      unflushedBytes = 0;
    }
  }
}
