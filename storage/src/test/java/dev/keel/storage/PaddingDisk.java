package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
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

  private record PaddedFile(DiskFile file) implements DiskFile {
    @Override
    public void write(long offset, ByteBuffer from) {
      int zeros = Math.floorMod(-(offset + from.remaining()), BLOCK_BYTES);
      file.write(offset, ByteBuffer.allocate(from.remaining() + zeros).put(from).clear());
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void read(long offset, ByteBuffer into) {
      file.read(offset, into);
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void flush() {
      file.flush();
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
