package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingFile;
import java.nio.ByteBuffer;
import java.util.List;

/** A disk whose uncached writes put zeros over the rest of their last block, as direct I/O does. */
record PaddingDisk(Disk disk) implements Disk {
  private static final int BLOCK_BYTES = 4 << 10;

  @Override
  public DiskFile openUncached(String name) {
    return new PaddedFile(disk.open(name));
  }

  @Override
  public DiskFile open(String name) {
    return disk.open(name);
  }

  @Override
  public List<String> list() {
    return disk.list();
  }

  @Override
  public void rename(String from, String to) {
    disk.rename(from, to);
  }

  @Override
  public void delete(String name) {
    disk.delete(name);
  }

  @Override
  public void flushDirectory() {
    disk.flushDirectory();
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }

  private static final class PaddedFile extends ForwardingFile {
    PaddedFile(DiskFile file) {
      super(file);
    }

    @Override
    public void write(long offset, ByteBuffer from) {
      int zeros = Math.floorMod(-(offset + from.remaining()), BLOCK_BYTES);
      super.write(offset, ByteBuffer.allocate(from.remaining() + zeros).put(from).clear());
    }
  }
}
