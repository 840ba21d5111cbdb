package dev.keel.runtime;

import java.nio.ByteBuffer;

/** A file that passes on every call that a subclass does not take for itself. */
public abstract class ForwardingFile implements DiskFile {
  private final DiskFile file;

  protected ForwardingFile(DiskFile file) {
    this.file = file;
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
  public void write(long offset, ByteBuffer from) {
    file.write(offset, from);
  }

  @Override
  public void occupy(long offset, int bytes) {
    file.occupy(offset, bytes);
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
