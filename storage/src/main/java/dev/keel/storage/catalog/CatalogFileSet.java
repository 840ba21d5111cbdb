package dev.keel.storage.catalog;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog's files, oldest first. A row hides any for the same segment in an older file. */
public record CatalogFileSet(List<CatalogFile> files) {
  static final CatalogFileSet EMPTY = new CatalogFileSet(List.of());

  @Nullable SegmentCopy find(SegmentId segment) {
    for (CatalogFile file : files.reversed()) {
      int row = file.rowFrom(segment.topic().value(), segment.number());
      if (file.isAt(row, segment)) {
        return file.copy(row);
      }
    }
    return null;
  }

  /** Visits the rows, hidden or not, of a topic's segments in a range of numbers. */
  void forEachOf(TopicId topic, long from, long until, Consumer<SegmentCopy> action) {
    for (CatalogFile file : files) {
      file.copies(file.rowFrom(topic.value(), from), file.rowFrom(topic.value(), until))
          .forEach(action);
    }
  }

  /** Visits the rows, hidden or not, that damage may have touched, and some others. */
  void forEachNear(UnreadableSpan unreadable, Consumer<SegmentCopy> action) {
    SegmentId first = unreadable.first().segment();
    SegmentId last = unreadable.last().segment();
    for (CatalogFile file : files) {
      if (file.span().overlaps(unreadable.span())) {
        int lastRow = file.rowFrom(last.topic().value(), last.number());
        file.copies(
                file.rowFrom(first.topic().value(), first.number()),
                Math.min(lastRow + 1, file.rows()))
            .forEach(action);
      }
    }
  }

  /** Each file's next rows after a segment. */
  Stream<SegmentId> segmentsAfter(SegmentId after, int limit) {
    return files.stream()
        .flatMap(
            file -> {
              int first = file.rowFrom(after.topic().value(), after.number() + 1);
              return IntStream.range(first, Math.min(file.rows(), first + limit))
                  .mapToObj(
                      row -> new SegmentId(new TopicId(file.topic(row)), file.segmentNumber(row)));
            });
  }
}
