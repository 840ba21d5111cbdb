package dev.keel.broker.topic.state;

import dev.keel.common.Bytes;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The rival to {@link SealedSegmentIndex}: the same pages, but in an append-only file, with only
 * each page's summary and offset on the heap. {@link SegmentIndexComparison} measures the two.
 */
final class FilePagedSegmentIndex {
  private static final int ALIGNMENT = 4096;

  /** One file for all the topics of a vnode. */
  static final class PageFile implements AutoCloseable {
    private final FileChannel cached;
    private final FileChannel direct;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20).alignedSlice(ALIGNMENT);
    private long end;

    /**
     * Whether reads bypass the page cache, as they would for history that nobody has read lately.
     */
    boolean cold;

    PageFile(Path path) throws IOException {
      cached =
          FileChannel.open(
              path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
      direct = FileChannel.open(path, StandardOpenOption.READ, directOption());
    }

    long append(Bytes page) throws IOException {
      long offset = end;
      end +=
          cached.write(
              ByteBuffer.wrap(Arrays.copyOf(page.toArray(), aligned(page.length()))), offset);
      return offset;
    }

    void flush() throws IOException {
      cached.force(false);
    }

    Bytes read(long offset, int length) throws IOException {
      (cold ? direct : cached).read(buffer.clear().limit(aligned(length)), offset);
      byte[] page = new byte[length];
      buffer.get(0, page);
      return Bytes.wrap(page);
    }

    @Override
    public void close() throws IOException {
      cached.close();
      direct.close();
    }

    /** By reflection, since the compiler warns of the class. */
    private static OpenOption directOption() throws IOException {
      try {
        return (OpenOption)
            Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      } catch (ReflectiveOperationException e) {
        throw new IOException(e);
      }
    }

    private static int aligned(int length) {
      return Math.ceilDiv(length, ALIGNMENT) * ALIGNMENT;
    }
  }

  private record Stored(SegmentSummary summary, long offset, int length) {}

  private final TopicId topic;
  private final PageFile file;
  private final List<Stored> pages = new ArrayList<>();

  FilePagedSegmentIndex(TopicId topic, PageFile file) {
    this.topic = topic;
    this.file = file;
  }

  void add(SegmentPage page) throws IOException {
    pages.add(store(page));
  }

  List<NextSegmentSearch.Found> next(StepFunction cursor) throws IOException {
    NextSegmentSearch next = new NextSegmentSearch(cursor);
    for (Stored stored : pages) {
      if (next.needs(stored.summary())) {
        load(stored).search(next::needs, next::offer);
      }
    }
    return next.results();
  }

  void edit(SegmentId segment, Function<SealedSegment, Optional<SealedSegment>> edit)
      throws IOException {
    NavigableSet<Long> numbers = new TreeSet<>(List.of(segment.number()));
    for (int i = 0; i < pages.size(); i++) {
      if (pages.get(i).summary().mayHoldAny(numbers)) {
        pages.set(i, store(load(pages.get(i)).edited(numbers, edit)));
      }
    }
  }

  long unpackAll() throws IOException {
    long count = 0;
    for (Stored stored : pages) {
      count += load(stored).segments().size();
    }
    return count;
  }

  private Stored store(SegmentPage page) throws IOException {
    return new Stored(page.summary(), file.append(page.encoded()), page.encoded().length());
  }

  private SegmentPage load(Stored stored) throws IOException {
    return new SegmentPage(topic, file.read(stored.offset(), stored.length()));
  }
}
