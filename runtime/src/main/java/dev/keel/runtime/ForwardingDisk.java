package dev.keel.runtime;

import java.util.List;

/** A disk that passes on every call that a subclass does not take for itself. */
public abstract class ForwardingDisk implements Disk {
  private final Disk disk;

  protected ForwardingDisk(Disk disk) {
    this.disk = disk;
  }

  @Override
  public List<String> list() {
    return disk.list();
  }

  @Override
  public boolean exists(String name) {
    return disk.exists(name);
  }

  @Override
  public DiskFile open(String name) {
    return disk.open(name);
  }

  @Override
  public DiskFile openUncached(String name) {
    return disk.openUncached(name);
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
}
