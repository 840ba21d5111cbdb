package dev.keel.simulator;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Injects faults into a machine's disk. Files may be damaged under a running process. */
public final class Drive {
  /** All of a disk's files at one moment, flushed or not. */
  public static final class Copy {
    private final SortedMap<String, Inode> files;

    private Copy(SortedMap<String, Inode> files) {
      this.files = files;
    }
  }

  private final Machine machine;
  private final SimulatedDisk disk;
  private final Device device;
  private final RandomGenerator random;

  Drive(Machine machine, SimulatedDisk disk, Device device, RandomGenerator random) {
    this.machine = machine;
    this.disk = disk;
    this.device = device;
    this.random = random;
  }

  public Copy copy() {
    return new Copy(copyOf(disk.files()));
  }

  /** Does as {@link #restoreVolume}, and leaves no later trace elsewhere on the machine. */
  public void restore(Copy copy) {
    restoreVolume(copy);
    machine.runDirectory().replaceAll(Map.of());
  }

  /** Kills the process, if there is one, and puts an earlier copy in the disk's place. */
  public void restoreVolume(Copy copy) {
    machine.kill();
    disk.replaceAll(copyOf(copy.files));
  }

  public boolean has(String file) {
    return disk.files().containsKey(file);
  }

  public long sizeOf(String file) {
    return inode(file).length();
  }

  public void flipBit(String file, long offset) {
    inode(file).flipBit(offset, random.nextInt(Byte.SIZE));
  }

  /**
   * Flips a bit of some file whose name passes a test, and not in the zeros that pad it.
   *
   * @return the file's name, unless no such file holds anything
   */
  public Optional<String> flipSomeBit(Predicate<String> eligible) {
    Optional<String> file = someFile(eligible);
    file.ifPresent(name -> flipBit(name, random.nextLong(inode(name).filledLength())));
    return file;
  }

  /** Makes every read of a file throw from now on. */
  public void failReads(String file) {
    inode(file).setUnreadable(true);
  }

  /** Ends every {@link #failReads}. */
  public void restoreReads() {
    disk.files().values().forEach(inode -> inode.setUnreadable(false));
  }

  public void truncate(String file, long size) {
    inode(file).truncateExternally(size);
  }

  /** Puts zeros over a file from {@code offset} to its end. */
  public void zeroTail(String file, long offset) {
    inode(file).zeroFrom(offset);
  }

  /** The offset just past the last byte that is not zero. */
  public long filledBytesOf(String file) {
    return inode(file).filledLength();
  }

  /** Like {@link #flipSomeBit}, but the file loses all from that place on. */
  public Optional<String> truncateSomeFile(Predicate<String> eligible) {
    Optional<String> file = someFile(eligible);
    file.ifPresent(name -> truncate(name, random.nextLong(inode(name).filledLength())));
    return file;
  }

  public long usedBytes() {
    return disk.usedBytes();
  }

  /** A write that would take the files beyond this size in all is cut short, and fails. */
  public void limitTo(long capacityBytes) {
    disk.limitTo(capacityBytes);
  }

  /**
   * Makes a share of all writes stop short for want of space, overwrites included, as on a
   * copy-on-write file system that is nearly full. Zero ends the fault.
   */
  public void refuseWrites(double share) {
    disk.refuseWrites(share);
  }

  public long writesFailedForSpace() {
    return disk.writesFailedForSpace();
  }

  public void removeLimit() {
    disk.limitTo(SimulatedDisk.UNLIMITED_BYTES);
  }

  /**
   * Makes the next flush of a file throw. What it should have saved can be read until the process
   * ends, or even until the power is cut. It is then lost in part, whatever later flushes said,
   * unless it was written again. See {@link Machine#onCrash}.
   */
  public void failNextFlush() {
    device.setNextFlushFails(true);
  }

  /** Withdraws a {@link #failNextFlush} that no flush has met. */
  public void cancelFlushFailure() {
    device.setNextFlushFails(false);
  }

  /** Sets how long a flush takes when nothing is wrong. */
  public void setUsualFlush(Duration least, Duration most) {
    device.setUsualFlush(new Latency(least.toNanos(), most.toNanos()));
  }

  /** Makes every flush take just this long, with no slow one now and then. */
  public void setSteadyFlush(Duration time) {
    device.setEveryFlush(new Latency(time.toNanos(), time.toNanos()));
  }

  /** Caps how fast it writes, as a cloud volume does. There is no cap at first. */
  public void setWriteSpeed(long bytesPerSecond) {
    device.setWriteSpeed(bytesPerSecond);
  }

  /** Adds up to this much to each flush. Zero ends the fault. */
  public void slowFlushesBy(Duration most) {
    device.slowFlushesBy(most.toNanos());
  }

  /** Spares one file from {@link #slowFlushesBy}. */
  public void keepFlushesPrompt(String file) {
    inode(file).keepFlushesPrompt();
  }

  /** Whether some call has begun and has yet to return. */
  public boolean isBusy() {
    return device.isBusy();
  }

  private Optional<String> someFile(Predicate<String> eligible) {
    List<String> names =
        disk.files().keySet().stream()
            .filter(name -> eligible.test(name) && inode(name).filledLength() > 0)
            .toList();
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(names.get(random.nextInt(names.size())));
  }

  private Inode inode(String file) {
    return requireNonNull(disk.files().get(file), file);
  }

  private SortedMap<String, Inode> copyOf(SortedMap<String, Inode> files) {
    SortedMap<String, Inode> copies = new TreeMap<>();
    files.forEach((name, inode) -> copies.put(name, inode.copyOnto(device)));
    return copies;
  }
}
