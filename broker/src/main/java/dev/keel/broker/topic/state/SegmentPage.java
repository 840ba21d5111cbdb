package dev.keel.broker.topic.state;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.segment.TopicId;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some thousands of a topic's consecutive sealed segments, as immutable bytes. The same bytes are
 * the state in memory and a chunk of every snapshot, so a snapshot neither encodes nor stores a
 * page that has not changed. An edit makes a new page, and pages are compared by identity.
 */
public final class SegmentPage {
  /**
   * The contents are decoded only when they are used, so restoring a page reads just its summary.
   */
  record Header(SegmentSummary summary, Bytes contents) {}

  /** {@code copies} says of each value in the dictionary how many segments have it as a replica. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Contents(long[] dictionary, long[] copies, List<SegmentBlock> blocks) {}

  private static final Codec<Header> HEADER = Codec.of(Header.class);
  private static final Codec<Contents> CONTENTS = Codec.of(Contents.class);
  private static final Bytes EMPTY = encode(new Contents(new long[0], new long[0], List.of()));

  private final TopicId topic;
  private final Bytes encoded;
  private final Header header;

  SegmentPage(TopicId topic, Bytes encoded) {
    this.topic = topic;
    this.encoded = encoded;
    this.header = HEADER.decode(encoded);
  }

  public static SegmentPage empty(TopicId topic) {
    return new SegmentPage(topic, EMPTY);
  }

  public Bytes encoded() {
    return encoded;
  }

  SegmentSummary summary() {
    return header.summary();
  }

  public int size() {
    return summary().count();
  }

  /** Unpacks all of them, in the order of their sealing. */
  public List<SealedSegment> segments() {
    List<SealedSegment> segments = new ArrayList<>(size());
    search(summary -> true, segments::add);
    return segments;
  }

  /** The disks that are a replica of any of its segments. */
  Stream<DiskId> disks() {
    Contents contents = contents();
    return IntStream.range(0, contents.copies().length)
        .filter(i -> contents.copies()[i] > 0)
        .mapToObj(i -> new DiskId(contents.dictionary()[i]));
  }

  /**
   * Visits the segments of each block whose summary, and the page's, is accepted by {@code enter}.
   */
  void search(Predicate<SegmentSummary> enter, Consumer<SealedSegment> visit) {
    if (size() > 0 && enter.test(summary())) {
      Contents contents = contents();
      for (SegmentBlock block : contents.blocks()) {
        if (enter.test(block.summary())) {
          block.unpack(topic, contents.dictionary()).forEach(visit);
        }
      }
    }
  }

  public SegmentPage withBlock(List<SealedSegment> segments) {
    Contents contents = contents();
    PageDictionary dictionary = new PageDictionary(contents.dictionary(), contents.copies());
    dictionary.countCopies(segments, 1);
    List<SegmentBlock> blocks = new ArrayList<>(contents.blocks());
    blocks.add(SegmentBlock.pack(segments, dictionary));
    return with(dictionary, blocks);
  }

  /**
   * Replaces each segment with one of these numbers by what {@code edit} gives, which may be
   * nothing.
   */
  SegmentPage edited(
      NavigableSet<Long> numbers, Function<SealedSegment, Optional<SealedSegment>> edit) {
    if (!summary().mayHoldAny(numbers)) {
      return this;
    }
    Contents contents = contents();
    PageDictionary dictionary = new PageDictionary(contents.dictionary(), contents.copies());
    List<SegmentBlock> blocks = new ArrayList<>();
    boolean changed = false;
    for (SegmentBlock block : contents.blocks()) {
      if (!block.summary().mayHoldAny(numbers)) {
        blocks.add(block);
        continue;
      }
      List<SealedSegment> before = block.unpack(topic, contents.dictionary());
      List<SealedSegment> after = new ArrayList<>();
      for (SealedSegment old : before) {
        (numbers.contains(old.id().number()) ? edit.apply(old) : Optional.of(old))
            .ifPresent(after::add);
      }
      changed |= !after.equals(before);
      dictionary.countCopies(before, -1);
      dictionary.countCopies(after, 1);
      if (!after.isEmpty()) {
        blocks.add(SegmentBlock.pack(after, dictionary));
      }
    }
    return changed ? with(dictionary, blocks) : this;
  }

  private Contents contents() {
    return CONTENTS.decode(header.contents());
  }

  private SegmentPage with(PageDictionary dictionary, List<SegmentBlock> blocks) {
    return new SegmentPage(
        topic, encode(new Contents(dictionary.values(), dictionary.copies(), blocks)));
  }

  private static Bytes encode(Contents contents) {
    SegmentSummary summary =
        contents.blocks().stream()
            .map(SegmentBlock::summary)
            .reduce(SegmentSummary.EMPTY, SegmentSummary::plus);
    return HEADER.encode(new Header(summary, CONTENTS.encode(contents)));
  }
}
