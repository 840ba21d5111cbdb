package dev.keel.storage.format;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.ForwardingFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * An immutable file of checksummed chunks that is stored twice, for metadata that no other broker
 * has and that is too large to keep in memory. A chunk that is damaged in one copy is read from the
 * other. It holds no file open, and any loop may use it.
 */
public record MirroredFile(Disk disk, FileKind kind, long number) {
  public String name() {
    return kind.fileName(number);
  }

  /** The names of both copies. */
  public List<String> names() {
    return List.of(name(), name() + ".mirror");
  }

  /** Durably writes the header and what {@code body} puts. On a full disk it leaves no file. */
  public <T> T write(ByteBuffer buffer, Function<ChunkWriter, T> body) {
    T result;
    try (DiskFile first = disk.open(names().getFirst());
        DiskFile second = disk.open(names().getLast())) {
      ChunkWriter out = new ChunkWriter(writingToBoth(first, second), 0, buffer);
      kind.writeHeader(out, number);
      result = body.apply(out);
      out.flush();
    } catch (DiskFullException e) {
      names().forEach(disk::delete);
      throw e;
    }
    disk.flushDirectory();
    return result;
  }

  /**
   * Reads from the first copy in which {@code reading} finds no damage.
   *
   * @param reading is given the open copy and its name
   */
  public <T> T read(BiFunction<DiskFile, String, T> reading) {
    try {
      return read(names().getFirst(), reading);
    } catch (DamageException first) {
      try {
        return read(names().getLast(), reading);
      } catch (DamageException second) {
        // A copy that could not be read may yet be intact.
        throw second.isCertain() ? first : second;
      }
    }
  }

  /** Reads both copies from the device, and throws if either is damaged. */
  public void verify(BiConsumer<DiskFile, String> reading) {
    for (String name : names()) {
      try (DiskFile file = disk.openUncached(existing(name))) {
        reading.accept(file, name);
      }
    }
  }

  private <T> T read(String name, BiFunction<DiskFile, String, T> reading) {
    try (DiskFile file = disk.open(existing(name))) {
      return reading.apply(file, name);
    }
  }

  private String existing(String name) {
    if (!disk.exists(name)) {
      throw new DamageException(name, "is missing");
    }
    return name;
  }

  private static DiskFile writingToBoth(DiskFile first, DiskFile second) {
    return new ForwardingFile(first) {
      @Override
      public void write(long offset, ByteBuffer from) {
        second.write(offset, from.duplicate());
        super.write(offset, from);
      }

      @Override
      public void flush() {
        second.flush();
        super.flush();
      }
    };
  }
}
