package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/** A disk of which one call that changes something, or flushes, meets an I/O error. */
final class FailingDisk implements Disk {
  private final Disk disk;
  private int callsLeft;

  FailingDisk(Disk disk, int soundCalls) {
    this.disk = disk;
    this.callsLeft = soundCalls;
  }

  boolean hasFailed() {
    return callsLeft < 0;
  }

  @Override
  public List<String> list() {
    return disk.list();
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }

  @Override
  public void rename(String from, String to) {
    call(() -> disk.rename(from, to));
  }

  @Override
  public void delete(String name) {
    call(() -> disk.delete(name));
  }

  @Override
  public void flushDirectory() {
    call(disk::flushDirectory);
  }

  @Override
  public DiskFile open(String name) {
    DiskFile file = disk.open(name);
    return new ForwardingFile(file) {

      @Override
      public void write(long offset, ByteBuffer from) {
        call(() -> file.write(offset, from));
      }

      @Override
      public void truncate(long size) {
        call(() -> file.truncate(size));
      }

      @Override
      public void flush() {
        call(file::flush);
      }
    };
  }

  private void call(Runnable change) {
    if (callsLeft-- == 0) {
      throw new UncheckedIOException(new IOException("Input/output error"));
    }
    change.run();
  }
}
