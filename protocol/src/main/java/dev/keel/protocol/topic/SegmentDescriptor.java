package dev.keel.protocol.topic;

import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.segment.Predecessor;
import dev.keel.protocol.segment.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every replica stores beside its copy of a segment, so that the topic can be rebuilt from the
 * copies if its vnode is lost. All of it has been committed.
 *
 * @param layoutVersion tells which is the later of two topics of one name
 * @param predecessors for each of its keys that has had any, the last segment with records; and
 *     earlier ones that a replica had yet to complete. Their keys may overlap, and then the higher
 *     number counts
 * @param hasNames whether the topic knew any producer by name. If not, a recovery need not search
 *     the predecessors for any
 * @param possibleGaps those between its predecessors and it
 * @param sealedEnd 0 until the copy is completed
 * @param term one in which the topic had these settings
 * @param openedIn the term of the entry that opened the segment
 * @param tail null unless an audit has found that the copy has one
 */
public record SegmentDescriptor(
    TopicName topic,
    TopicSettings settings,
    long settingsVersion,
    long layoutVersion,
    Segment segment,
    List<Predecessor> predecessors,
    boolean hasNames,
    List<PossibleGap> possibleGaps,
    long sealedEnd,
    Term term,
    Term openedIn,
    @Nullable TailMark tail) {
  private static final Codec<SegmentDescriptor> CODEC = Codec.of(SegmentDescriptor.class);

  /** Of a segment that is being opened, and follows no possible gap. */
  public SegmentDescriptor(
      TopicName topic,
      TopicSettings settings,
      long settingsVersion,
      long layoutVersion,
      Segment segment,
      List<Predecessor> predecessors,
      boolean hasNames) {
    this(
        topic,
        settings,
        settingsVersion,
        layoutVersion,
        segment,
        predecessors,
        hasNames,
        List.of(),
        0,
        Term.NONE,
        Term.NONE,
        null);
  }

  /** Null if nothing was stored. */
  public static @Nullable SegmentDescriptor decode(Bytes stored) {
    return stored.length() == 0 ? null : CODEC.decode(stored);
  }

  public SegmentDescriptor sealedAt(long end) {
    return new SegmentDescriptor(
        topic,
        settings,
        settingsVersion,
        layoutVersion,
        segment,
        predecessors,
        hasNames,
        possibleGaps,
        end,
        term,
        openedIn,
        tail != null && end > tail.from() ? null : tail);
  }

  public SegmentDescriptor withTail(@Nullable TailMark mark) {
    return new SegmentDescriptor(
        topic,
        settings,
        settingsVersion,
        layoutVersion,
        segment,
        predecessors,
        hasNames,
        possibleGaps,
        sealedEnd,
        term,
        openedIn,
        mark);
  }

  public SegmentDescriptor withSettings(TopicSettings changed, long version, Term asOf) {
    return new SegmentDescriptor(
        topic,
        changed,
        version,
        layoutVersion,
        segment,
        predecessors,
        hasNames,
        possibleGaps,
        sealedEnd,
        asOf,
        openedIn,
        tail);
  }

  public Bytes encode() {
    return CODEC.encode(this);
  }
}
