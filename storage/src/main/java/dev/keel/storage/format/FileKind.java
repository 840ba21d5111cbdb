package dev.keel.storage.format;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The kinds of storage file, with their names and headers. A header holds a magic number, a format
 * version and one value.
 */
public enum FileKind {
  JOURNAL("journal", 0x4b4a4e4c, 8),
  SORTED("sorted", 0x4b535254, 5),
  CHECKPOINT("checkpoint", 0x4b43504b, 9),
  CATALOG("catalog", 0x4b434154, 3);

  public static final int HEADER_BYTES = 20;

  private final String prefix;
  private final int magic;
  private final int version;

  FileKind(String prefix, int magic, int version) {
    this.prefix = prefix;
    this.magic = magic;
    this.version = version;
  }

  public String fileName(long number) {
    return String.format(Locale.ROOT, "%s-%012d", prefix, number);
  }

  /**
   * The name under which a file is written before it is renamed, so that a partial file never has
   * the real name.
   */
  public String temporaryName(long number) {
    return fileName(number) + ".new";
  }

  /** Whether a name is that of a file of this kind, finished or temporary. */
  public boolean owns(String name) {
    return name.startsWith(prefix + "-");
  }

  /** The numbers of the finished files of this kind, from the lowest. */
  public List<Long> numbers(Disk disk) {
    return disk.list().stream()
        .filter(Pattern.compile(prefix + "-\\d{12}").asMatchPredicate())
        .map(name -> Long.valueOf(name.substring(prefix.length() + 1)))
        .toList();
  }

  public void writeHeader(ChunkWriter out, long value) {
    out.putInt(magic);
    out.putInt(version);
    out.putLong(value);
    out.endChunk();
  }

  /** Checks a file's header, and returns the number in it. */
  public long readHeader(DiskFile file, String name) {
    ByteBuffer header = ChunkReader.read(file, name, 0, HEADER_BYTES);
    if (header.getInt() != magic) {
      throw new DamageException(name, "holds the contents of another");
    }
    int found = header.getInt();
    if (found != version) {
      throw new UnknownFormatException(name, found, version);
    }
    return header.getLong();
  }
}
