package dev.keel.storage.catalog;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.storage.format.DamageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Moves the sorter's complete and deleted copies from its catalog's objects to {@link
 * CatalogFile}s, so that a checkpoint holds only the copies that are recent. Files of similar size
 * are merged, so there are few of them, and a row is written a logarithmic number of times.
 */
public final class CatalogArchiver {
  /** The largest file, as a multiple of the smallest. It bounds the time that a merge takes. */
  private static final int LARGEST_FILE_FACTOR = 128;

  /** The smallest file has this many blocks. */
  private static final int LEAST_BLOCKS = 16;

  private final Disk disk;
  private final SegmentCatalog catalog;
  private final int minRows;
  private final ByteBuffer buffer;

  /** The files that have left the set, which the last checkpoint may still name. */
  private final List<String> obsolete = new ArrayList<>();

  private long nextNumber;
  private int scrubbed;

  /** A file is written once {@code minRows} copies are waiting for it. */
  public CatalogArchiver(Disk disk, SegmentCatalog catalog, int minRows, ByteBuffer buffer) {
    this.disk = disk;
    this.catalog = catalog;
    this.minRows = minRows;
    this.buffer = buffer;
    this.nextNumber = files().stream().mapToLong(CatalogFile::number).max().orElse(0) + 1;
  }

  /**
   * Writes a file if enough copies are waiting, and returns those copies. On a full disk it throws,
   * and the catalog is as it was.
   */
  public List<SegmentCopy> archive() {
    List<SegmentCopy> finished = catalog.finishedCopies();
    if (finished.size() < minRows) {
      return List.of();
    }
    int end = files().size();
    int first = end;
    for (long rows = finished.size(); first > 0 && isWorthMerging(first - 1, rows); first--) {
      rows += files().get(first - 1).rows();
    }
    rewrite(first, end, finished);
    finished.forEach(catalog::evictIfUnchanged);
    return finished;
  }

  /** Rewrites the first file, if any, of which retention has deleted most. Says if it did. */
  public boolean dropExpiredRows() {
    for (int index = 0; index < files().size(); index++) {
      CatalogFile file = files().get(index);
      if (2 * file.sample().filter(this::isKept).count() < file.sample().count()) {
        rewrite(index, index + 1, List.of());
        return true;
      }
    }
    return false;
  }

  /**
   * Verifies one file on disk, each in its turn.
   *
   * @throws DamageException once the file has been written again from its intact parts
   */
  public void scrubNext() {
    if (!files().isEmpty()) {
      int index = Math.floorMod(scrubbed++, files().size());
      try {
        files().get(index).verifyCopies();
      } catch (DamageException e) {
        rewrite(index, index + 1, List.of());
        throw e;
      }
    }
  }

  /** Call this once a checkpoint names the catalog's present files, and delete what it returns. */
  public List<String> takeObsolete() {
    List<String> taken = List.copyOf(obsolete);
    obsolete.clear();
    return taken;
  }

  private boolean isWorthMerging(int index, long newerRows) {
    int rows = files().get(index).rows();
    return rows <= 2 * newerRows && rows + newerRows <= (long) LARGEST_FILE_FACTOR * minRows;
  }

  /** Replaces adjacent files with one, which also has the {@code newest} copies. */
  private void rewrite(int first, int end, List<SegmentCopy> newest) {
    List<CatalogFile> inputs = files().subList(first, end);
    Stream<SegmentCopy> kept =
        CatalogFileSet.merge(inputs, SegmentCatalog.FIRST_SEGMENT, SegmentCatalog.LAST_SEGMENT)
            .filter(row -> isKept(row.segment()));
    Iterator<SegmentCopy> merged = new CopyMerge(newest.iterator(), kept.iterator());
    List<CatalogFile> next = new ArrayList<>(files().subList(0, first));
    if (merged.hasNext()) {
      int rowsPerBlock = Math.max(2, minRows / LEAST_BLOCKS);
      next.add(CatalogFile.write(disk, nextNumber++, merged, rowsPerBlock, buffer));
    }
    next.addAll(files().subList(end, files().size()));
    inputs.forEach(file -> obsolete.addAll(file.names()));
    catalog.useFiles(catalog.files().replacedBy(next, newest));
  }

  private boolean isKept(SegmentId segment) {
    return segment.number() >= catalog.lowestKept(segment.topic().value());
  }

  private List<CatalogFile> files() {
    return catalog.files().files();
  }
}
