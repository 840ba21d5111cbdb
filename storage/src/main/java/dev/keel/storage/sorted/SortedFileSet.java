package dev.keel.storage.sorted;

import dev.keel.storage.catalog.AppendSpan;
import dev.keel.storage.format.BinarySearch;
import dev.keel.storage.format.ChunkWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An immutable list of the live sorted files, oldest first. Their spans do not overlap, so a
 * segment's positions rise from each file to the next.
 */
public record SortedFileSet(List<SortedFile> files) {
  /** The files that may hold appends of that span. */
  public List<SortedFile> during(AppendSpan span) {
    return files.subList(indexOfFirstDuring(span), indexOfFirstAfter(span));
  }

  long largestFileBytes() {
    return files.stream().mapToLong(SortedFile::sizeBytes).max().orElse(0);
  }

  public List<RetainedJournalFile> retainedFiles() {
    return files.stream().flatMap(file -> file.retainedFile().stream()).toList();
  }

  boolean has(SortedFile file) {
    return during(file.span()).stream().anyMatch(each -> each.number() == file.number());
  }

  /** Puts {@code replacements} in place of the files during {@code span}. */
  SortedFileSet with(AppendSpan span, List<SortedFile> replacements) {
    List<SortedFile> changed = new ArrayList<>(files.size() + replacements.size());
    changed.addAll(files.subList(0, indexOfFirstDuring(span)));
    changed.addAll(replacements);
    changed.addAll(files.subList(indexOfFirstAfter(span), files.size()));
    return new SortedFileSet(changed);
  }

  private int indexOfFirstDuring(AppendSpan span) {
    return BinarySearch.first(files, file -> file.span().end() > span.first());
  }

  private int indexOfFirstAfter(AppendSpan span) {
    return BinarySearch.first(files, file -> file.span().first() >= span.end());
  }

  public void put(ChunkWriter out) {
    out.putInt(files.size());
    files.forEach(file -> file.put(out));
  }

  public static SortedFileSet get(ByteBuffer in) {
    List<SortedFile> files = new ArrayList<>();
    for (int left = in.getInt(); left > 0; left--) {
      files.add(SortedFile.get(in));
    }
    return new SortedFileSet(files);
  }
}
