package dev.keel.lab.cluster.chaos;

import dev.keel.common.Bytes;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.storage.format.FileKind;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A place in a file to corrupt, with the bytes that were there when it was chosen. Nothing is
 * promised of damage to what no peer knows to have been flushed, so only a spot that has stood for
 * a while may be damaged.
 */
record DamageSite(Path file, long offset, Bytes contents) {
  private static final int SPAN = 32;
  private static final int TRIES = 100;

  /**
   * Any file is as likely as another, whatever its size. Space that is all zeros is passed over.
   */
  static List<DamageSite> several(Path directory, RandomChoices random) {
    List<Path> files = filesIn(directory);
    return Stream.generate(() -> in(random.any(files), random))
        .limit(TRIES)
        .filter(DamageSite::isWritten)
        .toList();
  }

  /** Says whether the spot was still as it had been, and so has been damaged. */
  boolean flipBit(int bit) {
    return damage(open -> open.write(contents.toArray()[0] ^ (1 << bit)));
  }

  /** Likewise. */
  boolean truncate() {
    return damage(open -> open.setLength(offset));
  }

  /**
   * A file that is made ahead of time is often mostly empty, so its start gets more of the tries.
   */
  private static DamageSite in(Path file, RandomChoices random) {
    long offset =
        (long) (file.toFile().length() * Math.pow(random.random().nextDouble(), random.from(1, 3)));
    return new DamageSite(file, offset, read(file, offset));
  }

  private boolean isWritten() {
    return !contents.equals(Bytes.wrap(new byte[contents.length()]));
  }

  boolean holdsRecords() {
    return FileKind.SORTED.owns(file.getFileName().toString());
  }

  /**
   * Any of the journal's files may have been kept as a retained journal file, of which only parts
   * are needed.
   */
  boolean mayHoldRecords() {
    return FileKind.JOURNAL.owns(file.getFileName().toString());
  }

  static long bytesIn(Path directory) {
    return filesIn(directory).stream().mapToLong(each -> each.toFile().length()).sum();
  }

  boolean isGone() {
    return !Files.exists(file);
  }

  @Override
  public String toString() {
    return "byte " + offset + " of " + file.getFileName();
  }

  private interface Damage {
    void doTo(RandomAccessFile open) throws IOException;
  }

  private boolean damage(Damage damage) {
    if (!read(file, offset).equals(contents)) {
      return false;
    }
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      open.seek(offset);
      damage.doTo(open);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> filesIn(Path directory) {
    try (Stream<Path> all = Files.list(directory)) {
      return all.filter(Files::isRegularFile).sorted().toList();

    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Bytes read(Path file, long offset) {
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "r")) {
      byte[] span = new byte[SPAN];
      open.seek(offset);
      return Bytes.wrap(span, 0, Math.max(0, open.read(span)));
    } catch (IOException deleted) {
      return Bytes.EMPTY;
    }
  }
}
