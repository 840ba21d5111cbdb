package dev.keel.simulator;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A directory: the names that would survive a power cut, and the edits made to them since. */
final class SimulatedDisk implements Disk {
  static final long UNLIMITED_BYTES = 1L << 40;

  private interface Edit {
    void applyTo(SortedMap<String, Inode> names);
  }

  private final RandomGenerator random;
  private final Device device;
  private final Set<OpenFile> open = new LinkedHashSet<>();
  private SortedMap<String, Inode> flushed = new TreeMap<>();
  private List<Edit> edits = new ArrayList<>();
  private SortedMap<String, Inode> current = new TreeMap<>();
  private long capacityBytes = UNLIMITED_BYTES;
  private double refusedWriteShare;

  private long writesFailedForSpace;

  SimulatedDisk(Device device, RandomGenerator random) {
    this.random = random;
    this.device = device;
  }

  @Override
  public List<String> list() {
    device.read();
    return List.copyOf(current.keySet());
  }

  @Override
  public DiskFile open(String name) {
    device.read();
    var file = new OpenFile(current.containsKey(name) ? current.get(name) : create(name));
    open.add(file);
    return file;
  }

  private Inode create(String name) {
    var inode = new Inode(device);
    edit(names -> names.putIfAbsent(name, inode));
    return inode;
  }

  @Override
  public void rename(String from, String to) {
    Inode inode = current.get(from);
    if (inode == null) {
      throw new UncheckedIOException(new NoSuchFileException(from));
    }
    edit(
        names -> {
          names.values().remove(inode);
          names.put(to, inode);
        });
  }

  @Override
  public void delete(String name) {
    Inode inode = current.get(name);
    edit(names -> names.remove(name, inode));
  }

  @Override
  public void flushDirectory() {
    SortedMap<String, Inode> oldFlushed = flushed;
    List<Edit> oldEdits = edits;
    makeNamesDurable();
    device.flush(
        () -> {
          flushed = oldFlushed;
          edits = oldEdits;
        });
  }

  @Override
  public long freeBytes() {
    return Math.max(0, capacityBytes - usedBytes());
  }

  long usedBytes() {
    return current.values().stream().mapToLong(Inode::length).sum();
  }

  void refuseWrites(double share) {
    refusedWriteShare = share;
  }

  long writesFailedForSpace() {
    return writesFailedForSpace;
  }

  void limitTo(long bytes) {
    capacityBytes = bytes;
  }

  SortedMap<String, Inode> files() {
    return current;
  }

  int openFiles() {
    return open.size();
  }

  /** The process has died: its files are closed, and calls that it had not reached never happen. */
  void abandon() {
    open.clear();
    device.rewind();
    replay(() -> false);
    // The system may or may not keep what a failed flush left in its cache.
    current.values().stream()
        .filter(inode -> inode.hasFailedFlushChanges() && random.nextBoolean())
        .forEach(inode -> inode.dropFailedFlushChanges(this::drawLosses));
  }

  void losePower() {
    replay(drawLosses());
    makeNamesDurable();
    current.values().forEach(inode -> inode.dropFailedFlushChanges(this::drawLosses));
    current.values().forEach(inode -> inode.losePower(drawLosses()));
  }

  void replaceAll(SortedMap<String, Inode> files) {
    current = files;

    makeNamesDurable();
  }

  /** Losing all, none and just a few each find their own bugs, so each is made likely. */
  private BooleanSupplier drawLosses() {
    double share = Math.clamp(random.nextDouble(-0.3, 1.3), 0, 1);
    return () -> random.nextDouble() < share;
  }

  private void edit(Edit edit) {
    edit.applyTo(current);
    edits.add(edit);
    device.change(() -> edits.removeLast());
  }

  private void replay(BooleanSupplier isLost) {
    current = new TreeMap<>(flushed);
    for (Edit edit : edits) {
      if (!isLost.getAsBoolean()) {
        edit.applyTo(current);
      }
    }
  }

  private void makeNamesDurable() {
    flushed = new TreeMap<>(current);
    edits = new ArrayList<>();
  }

  private final class OpenFile implements DiskFile {
    private final Inode inode;

    OpenFile(Inode inode) {
      this.inode = inode;
    }

    @Override
    public long size() {
      return inode().size();
    }

    @Override
    public void read(long offset, ByteBuffer into) {
      inode().read(offset, into);
    }

    @Override
    public void write(long offset, ByteBuffer from) {
      long growth = offset + from.remaining() - inode.length();
      long excess = growth > 0 ? growth - freeBytes() : 0;
      if (refusedWriteShare > 0 && from.hasRemaining() && random.nextDouble() < refusedWriteShare) {
        excess = Math.max(excess, random.nextInt(from.remaining()) + 1);
      }
      if (excess > 0) {
        int fitting = (int) Math.max(0, from.remaining() - excess);
        inode().write(offset, from.slice(from.position(), fitting));
        writesFailedForSpace++;
        throw new DiskFullException("Cannot write: No space left on device");
      }
      inode().write(offset, from);
    }

    @Override
    public void truncate(long size) {
      inode().truncate(size);
    }

    @Override
    public void flush() {
      inode().flush();
    }

    @Override
    public void close() {
      open.remove(this);
    }

    private Inode inode() {
      if (!open.contains(this)) {
        throw new UncheckedIOException(new ClosedChannelException());
      }
      return inode;
    }
  }
}
