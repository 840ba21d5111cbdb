package dev.keel.lab.benchmark.age;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingDisk;
import dev.keel.runtime.ForwardingFile;
import dev.keel.storage.format.FileKind;
import java.util.concurrent.atomic.AtomicLong;

/** Counts open files, checkpoints and deleted sorted files. Any thread may use it. */
final class CountingDisk extends ForwardingDisk {
  final AtomicLong mostOpen = new AtomicLong();
  final AtomicLong checkpoints = new AtomicLong();
  final AtomicLong deletedSortedFiles = new AtomicLong();
  private final AtomicLong open = new AtomicLong();

  CountingDisk(Disk disk) {
    super(disk);
  }

  @Override
  public DiskFile open(String name) {
    return counted(super.open(name));
  }

  @Override
  public DiskFile openUncached(String name) {
    return counted(super.openUncached(name));
  }

  @Override
  public void rename(String from, String to) {
    super.rename(from, to);
    checkpoints.addAndGet(FileKind.CHECKPOINT.owns(to) ? 1 : 0);
  }

  @Override
  public void delete(String name) {
    super.delete(name);
    deletedSortedFiles.addAndGet(FileKind.SORTED.owns(name) ? 1 : 0);
  }

  private DiskFile counted(DiskFile file) {
    mostOpen.accumulateAndGet(open.incrementAndGet(), Math::max);
    return new ForwardingFile(file) {
      @Override
      public void close() {
        super.close();
        open.decrementAndGet();
      }
    };
  }
}
