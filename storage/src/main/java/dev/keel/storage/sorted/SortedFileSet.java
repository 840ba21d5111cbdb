package dev.keel.storage.sorted;

import dev.keel.storage.catalog.AppendSpan;
import dev.keel.storage.format.BinarySearch;
import dev.keel.storage.format.ChunkWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * An immutable list of the live sorted files, oldest first, and of their runs. The spans do not
 * overlap, so a segment's positions rise from each run to the next.
 */
public final class SortedFileSet {
  public static final SortedFileSet EMPTY = new SortedFileSet(List.of(), List.of());

  private final List<SortedFile> files;
  private final List<SortedRun> runs;

  private SortedFileSet(List<SortedFile> files, List<SortedRun> runs) {
    this.files = files;
    this.runs = runs;
  }

  public List<SortedFile> files() {
    return files;
  }

  /** The runs that may hold appends of that span. */
  public List<SortedRun> runsDuring(AppendSpan span) {
    return runs.subList(
        firstDuring(runs, SortedRun::span, span), firstAfter(runs, SortedRun::span, span));
  }

  /** The files that may hold appends of that span. */
  List<SortedFile> during(AppendSpan span) {
    return files.subList(
        firstDuring(files, SortedFile::span, span), firstAfter(files, SortedFile::span, span));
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

  /** Puts {@code replacement} in place of the files during {@code span}, which cuts none. */
  SortedFileSet with(AppendSpan span, Optional<SortedFile> replacement) {
    return new SortedFileSet(
        replace(files, SortedFile::span, span, replacement.stream().toList()),
        replace(runs, SortedRun::span, span, replacement.map(SortedFile::runs).orElse(List.of())));
  }

  private static <T> List<T> replace(
      List<T> items, Function<T, AppendSpan> spanOf, AppendSpan span, List<T> replacements) {
    List<T> changed = new ArrayList<>(items.size() + replacements.size());
    changed.addAll(items.subList(0, firstDuring(items, spanOf, span)));
    changed.addAll(replacements);
    changed.addAll(items.subList(firstAfter(items, spanOf, span), items.size()));
    return changed;
  }

  private static <T> int firstDuring(
      List<T> items, Function<T, AppendSpan> spanOf, AppendSpan span) {
    return BinarySearch.first(items, item -> spanOf.apply(item).end() > span.first());
  }

  private static <T> int firstAfter(
      List<T> items, Function<T, AppendSpan> spanOf, AppendSpan span) {
    return BinarySearch.first(items, item -> spanOf.apply(item).first() >= span.end());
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
    return new SortedFileSet(files, files.stream().flatMap(file -> file.runs().stream()).toList());
  }
}
