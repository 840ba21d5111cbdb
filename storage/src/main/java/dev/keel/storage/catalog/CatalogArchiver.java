package dev.keel.storage.catalog;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.storage.format.DamageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Moves the sorter's complete and deleted copies from its catalog's objects to {@link
 * CatalogFile}s, so that a checkpoint holds only the copies that are recent. Files of similar size
 * are merged, so there are few of them, and a row is written a logarithmic number of times.
 */
public final class CatalogArchiver {
  /** The largest file, as a multiple of the smallest. It bounds the time that a merge takes. */
  private static final int LARGEST_FILE_FACTOR = 128;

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
   * Writes a file if enough copies are waiting, and returns their segments. On a full disk it
   * throws, and the catalog is as it was.
   */
  public List<SegmentId> archive() {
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
    List<SegmentId> archived = finished.stream().map(SegmentCopy::segment).toList();
    archived.forEach(catalog::evictIfArchived);
    return archived;
  }

  /** Rewrites the first file, if any, of which retention has deleted most. Says if it did. */
  public boolean dropExpiredRows() {
    for (int index = 0; index < files().size(); index++) {
      CatalogFile file = files().get(index);
      if (2 * keptRows(file).count() < file.rows()) {
        rewrite(index, index + 1, List.of());
        return true;
      }
    }
    return false;
  }

  /**
   * Verifies one file on disk, each in its turn.
   *
   * @throws DamageException once the file has been written again from memory
   */
  public void scrubNext() {
    if (!files().isEmpty()) {
      int index = Math.floorMod(scrubbed++, files().size());
      try {
        var unused = CatalogFile.read(disk, files().get(index).number());
      } catch (DamageException e) {
        rewrite(index, index + 1, List.of());
        throw e;
      }
    }
  }

  /** Call this once a checkpoint names the catalog's present files. */
  public void deleteObsolete() {
    obsolete.forEach(disk::delete);
    obsolete.clear();
  }

  private boolean isWorthMerging(int index, long newerRows) {
    int rows = files().get(index).rows();
    return rows <= 2 * newerRows && rows + newerRows <= (long) LARGEST_FILE_FACTOR * minRows;
  }

  /** Replaces adjacent files with one, which also has the {@code newest} copies. */
  private void rewrite(int first, int end, List<SegmentCopy> newest) {
    List<CatalogFile> inputs = files().subList(first, end);
    Iterator<SegmentCopy> merged = newest.iterator();
    for (CatalogFile older : inputs.reversed()) {
      merged = new CopyMerge(merged, keptRows(older).mapToObj(older::copy).iterator());
    }
    List<CatalogFile> next = new ArrayList<>(files().subList(0, first));
    if (merged.hasNext()) {
      next.add(CatalogFile.write(disk, nextNumber++, merged, buffer));
    }
    next.addAll(files().subList(end, files().size()));
    inputs.forEach(file -> obsolete.add(file.name()));
    catalog.useFiles(new CatalogFileSet(List.copyOf(next)));
  }

  private IntStream keptRows(CatalogFile file) {
    return IntStream.range(0, file.rows())
        .filter(row -> file.segmentNumber(row) >= catalog.lowestKept(file.topic(row)));
  }

  private List<CatalogFile> files() {
    return catalog.files().files();
  }
}
