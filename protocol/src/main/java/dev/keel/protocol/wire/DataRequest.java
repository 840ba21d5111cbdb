package dev.keel.protocol.wire;

import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.BootHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.DiskProgress;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.BatchFlags;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.AcknowledgedEnd;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request for a broker's data loop, mostly as a replica of a segment. */
public sealed interface DataRequest<R> extends Request<R> {
  /**
   * Appends records, and answers once a majority has flushed them.
   *
   * @param previous the last number in the batch that this one must not overtake, or 0 if all the
   *     producer's earlier records in this range are acknowledged or failed
   * @param sequences the producer's number for each record, rising, from 1
   * @param flags the {@link BatchFlags} of {@code records}
   * @param claim set if {@code producer} is a name
   * @param leaderEpoch set for the records of a Kafka producer without idempotence
   */
  @SuppressWarnings("ArrayRecordComponent")
  // Never compared, and boxing would cost on every record.
  @Tag(101)
  record Produce(
      SegmentId segment,
      ProducerId producer,
      long previous,
      long[] sequences,
      Bytes records,
      int flags,
      @Nullable NameClaim claim,
      @Nullable LeaderEpoch leaderEpoch)
      implements DataRequest<Produce.Appended> {
    /**
     * Where the records lie.
     *
     * @param position that of the first new record; the other new ones follow it one by one
     * @param duplicates the numbers, rising, of the records that were stored already
     * @param timestampMillis that of the new records
     */
    public record Appended(long position, List<Long> duplicates, long timestampMillis) {}

    /** A batch of several records is no larger than this. */
    public static final int MAX_BYTES = 1 << 20;

    /** An unnamed producer's batch that is not compressed. */
    public Produce(
        SegmentId segment, ProducerId producer, long previous, long[] sequences, Bytes records) {
      this(segment, producer, previous, sequences, records, BatchFlags.NONE, null, null);
    }

    public Produce from(ProducerId other) {
      return new Produce(segment, other, previous, sequences, records, flags, claim, leaderEpoch);
    }

    /** The identity under which the records are stored. */
    public ProducerId storedAs() {
      return claim == null ? producer : producer.in(claim.incarnation());
    }

    /** The same request, compressed if that is worthwhile. */
    public Produce compressed() {
      return BatchFlags.compress(records)
          .map(
              small ->
                  new Produce(
                      segment,
                      producer,
                      previous,
                      sequences,
                      small,
                      BatchFlags.ZSTD,
                      claim,
                      leaderEpoch))
          .orElse(this);
    }
  }

  /**
   * All that one writing broker has for one follower. It is answered once that is flushed.
   *
   * @param tenure the follower's latest that the writer knows of
   */
  @Tag(103)
  record Replicate(List<Append> appends, Tenure tenure)
      implements DataRequest<Replicate.Rejections>, BetweenBrokers {
    public Replicate(List<Append> appends) {
      this(appends, Tenure.FIRST);
    }

    /** The encoded {@link SegmentDescriptor} goes with a segment's first batch only. */
    public record Append(SegmentId segment, long start, List<Batch> batches, Bytes descriptor) {
      public Append(SegmentId segment, long start, List<Batch> batches) {
        this(segment, start, batches, Bytes.EMPTY);
      }
    }

    /**
     * Why an append was not taken: the segment is fenced, or the copy reaches only to {@code end}.
     */
    public record Rejection(boolean fenced, long end) {}

    /** The appends that were not taken, by their index, and the tenure that took the others. */
    public record Rejections(Map<Integer, Rejection> byIndex, Tenure tenure) {}
  }

  /** Has the writer open its segment, if it has not, and report its progress. */
  @Tag(104)
  record Open(SegmentDescriptor descriptor, long notBeforeMillis)
      implements DataRequest<AcknowledgedEnd>, BetweenBrokers {
    public Segment segment() {
      return descriptor.segment();
    }
  }

  /** Has the writer stop for good, and answer once a majority holds all that it took. */
  @Tag(105)
  record Stop(Segment segment) implements DataRequest<CopySummary>, BetweenBrokers {}

  /**
   * Has the writer drop a follower for good, and ask its vnode for another. It refuses if the
   * segment had better be rolled.
   */
  @Tag(106)
  record DropFollower(SegmentId segment, DiskId follower)
      implements DataRequest<Done>, BetweenBrokers {}

  /** Has a replica flush a fence, and then say what it holds, unless that is damaged. */
  @Tag(107)
  record Fence(Segment segment) implements DataRequest<Fence.Fenced>, BetweenBrokers {
    public static final Failure BEYOND_REPAIR =
        Failure.refused(
            ErrorCode.UNAVAILABLE,
            "This broker's copy of the segment is damaged, and no replica has the rest.");

    public record Fenced(CopySummary copy, BootHistory witness, Tenure tenure) {}
  }

  /**
   * Fences too, and has a replica copy from another until it holds the records up to {@code end}.
   */
  @Tag(108)
  record FillCopy(Segment segment, long end, DiskId source)
      implements DataRequest<Done>, BetweenBrokers {}

  /**
   * Has a third broker pass a request on, once, between two that cannot reach each other.
   *
   * @param from the first caller, whom {@code to} judges as if it had called itself
   */
  @Tag(190)
  record Forward<R>(DiskId from, DiskId to, DataRequest<R> request)
      implements DataRequest<R>, BetweenBrokers {
    @Override
    public Codec<R> replyCodec() {
      return request.replyCodec();
    }
  }

  /** A task that a vnode keeps in its Raft log until a replica has done it. */
  sealed interface ReplicaTask extends DataRequest<DiskProgress>, BetweenBrokers {
    SegmentId id();
  }

  /**
   * A {@link FillCopy} up to the committed end, after which the replica can forget the producers. A
   * copy that is longer keeps its end, and one that begins before {@code start} is trimmed.
   */
  @Tag(109)
  record CompleteCopy(SegmentId id, long start, long end, List<DiskId> replicas)
      implements DataRequest<DiskProgress>, ReplicaTask {}

  /**
   * Deletes a copy, and those of all the topic's segments with a number below {@code lowestKept}.
   */
  @Tag(110)
  record DeleteCopy(SegmentId id, long lowestKept)
      implements DataRequest<DiskProgress>, ReplicaTask {
    private static final long ABOVE_ALL_NUMBERS = 1L << 62;

    /** A broker keeps only {@code lowestKept} of a deleted topic, so that has the entry's term. */
    public static DeleteCopy ofTopic(TopicId topic, Term deletedIn) {
      return new DeleteCopy(
          new SegmentId(topic, Long.MAX_VALUE), ABOVE_ALL_NUMBERS + deletedIn.value());
    }

    /** Null unless the whole topic was deleted. */
    public static @Nullable Term termOfDeletion(long lowestKept) {
      return lowestKept < ABOVE_ALL_NUMBERS ? null : new Term(lowestKept - ABOVE_ALL_NUMBERS);
    }
  }

  /**
   * Succeeds only if the broker's journal holds all that these flush watermarks of its disk cover.
   */
  @Tag(111)
  record CheckWatermarks(List<FlushWatermark> watermarks)
      implements DataRequest<Done>, BetweenBrokers {}

  /** Asks for a disk's tenure, and whether it still has all that it had flushed by a watermark. */
  @Tag(155)
  record CheckTenure(Tenure admitted, @Nullable FlushWatermark flushed)
      implements DataRequest<CheckTenure.Checked>, BetweenBrokers {
    public record Checked(DiskProgress now, boolean hasAll) {}
  }

  /** Reads whole batches of a replica's copy. Unless it is urgent, it may wait for its turn. */
  @Tag(112)
  record ReadCopy(SegmentId segment, long from, long until, int maxBytes, boolean urgent)
      implements DataRequest<ReadCopy.Batches>, BetweenBrokers {
    /** With the copy's encoded {@link SegmentDescriptor}, for a replica that fills its own. */
    public record Batches(List<Batch> batches, Bytes descriptor) {}
  }

  /**
   * Finds the first record with a timestamp at or after a time, in a copy that must reach {@code
   * end}.
   */
  @Tag(113)
  record Seek(SegmentId segment, long timestampMillis, long end)
      implements DataRequest<Seek.Found>, BetweenBrokers {
    public record Found(long position) {}
  }

  /** A {@link Seek} for each of several times, which must be in rising order. */
  @Tag(150)
  record SeekEach(SegmentId segment, List<Long> timestampsMillis, long end)
      implements DataRequest<SeekEach.Positions>, BetweenBrokers {
    public record Positions(List<Long> positions) {}
  }

  /** Asks for the broker's own time of day. */
  @Tag(114)
  record ReadClock() implements DataRequest<ReadClock.Time>, BetweenBrokers {
    public record Time(long wallMillis) {}
  }

  /**
   * Scans the batches from {@code from} up to {@code until}, for the last record between each two
   * neighbouring {@code boundaries} of key hashes.
   */
  @Tag(115)
  record FindLastRecords(SegmentId segment, long from, long until, List<Long> boundaries)
      implements DataRequest<FindLastRecords.Found>, BetweenBrokers {
    /** The position after that record, or absent where there is none. */
    public record Found(StepFunction ends) {}
  }

  /**
   * Scans about {@code maxBytes} of the batches before {@code until}, for a record that is ahead of
   * some keys' positions.
   */
  @Tag(117)
  record FindFirstRecord(SegmentId segment, StepFunction from, long until, int maxBytes)
      implements DataRequest<FindFirstRecord.Found>, BetweenBrokers {
    /** The position of the first such record, or else where the scan stopped. */
    public record Found(long position, boolean isRecord) {}
  }

  /**
   * Scans about {@code maxBytes} of the records from {@code from} up to {@code until}, and counts
   * those that are ahead of a cursor.
   */
  @Tag(151)
  record CountAhead(SegmentId segment, StepFunction cursor, long from, long until, int maxBytes)
      implements DataRequest<CountAhead.Counted>, BetweenBrokers {
    /** {@code end} is where the scan stopped, after {@code from}, having read {@code bytes}. */
    public record Counted(long records, long end, long bytes) {}
  }

  /** Asks for the size of a replica's copy. */
  @Tag(152)
  record GetCopySize(SegmentId segment) implements DataRequest<GetCopySize.Size>, BetweenBrokers {
    public record Size(long bytes) {}
  }

  /**
   * Has a writer ask the coordinator again, before it sends these groups' members anything more.
   */
  @Tag(116)
  record DropPermits(List<GroupName> groups) implements DataRequest<Done>, BetweenBrokers {}

  /**
   * Has a broker ask the vnodes whether its copy is still needed, and discard it if not. So a late
   * request is harmless.
   */
  @Tag(130)
  record AuditCopy(SegmentId id) implements DataRequest<DiskProgress>, ReplicaTask {}

  /** Fences a replica's copies of sealed segments, and asks where each ends. */
  @Tag(138)
  record MeasureCopies(List<SegmentId> segments)
      implements DataRequest<MeasureCopies.Ends>, BetweenBrokers {
    /**
     * The ends, by segment.
     *
     * @param held how far each copy reaches, with any damaged version
     * @param intact how far it is known to be sound
     */
    public record Ends(Map<SegmentId, Long> held, Map<SegmentId, Long> intact) {}
  }

  /**
   * Has a replica flush a descriptor that no append brings: that of an idle segment, or one with
   * new settings.
   */
  @Tag(145)
  record Describe(SegmentDescriptor descriptor) implements DataRequest<Done>, BetweenBrokers {}

  /** Has a replica flush new settings in its descriptor of a sealed segment, if it has one. */
  @Tag(146)
  record StoreSettings(SegmentId id, TopicSettings settings, long settingsVersion, Term term)
      implements DataRequest<Done>, BetweenBrokers {}

  /** A step of a vnode's recovery. A broker answers only once its map has the order. */
  sealed interface Sweep<R> extends DataRequest<R>, BetweenBrokers {
    /** Where the vnode's arc begins. */
    long firstHash();

    /** Its {@link RecoveryFence#floor}. */
    long floor();
  }

  /** Asks for a page of the topics in an arc of which a broker has copies. */
  @Tag(143)
  record ListCopiedTopics(long firstHash, long lastHash, long floor, SegmentId after)
      implements Sweep<ListCopiedTopics.Topics> {
    /** {@code last} is where to go on, or null at the end. */
    public record Topics(Map<TopicId, TopicName> names, @Nullable SegmentId last) {}
  }

  /** Fences a page of a broker's copies of one topic, of those below the floor, and lists them. */
  @Tag(144)
  record FenceTopic(long firstHash, long floor, SegmentId after)
      implements Sweep<FenceTopic.Copies> {
    /**
     * One copy.
     *
     * @param held how far it reaches with any damaged version
     * @param unfenced whether this request is the first to fence it
     * @param lastFollowers if this broker wrote the segment until the recovery, its followers then
     * @param start beyond the start in the descriptor if retention has trimmed it
     */
    public record Copy(
        SegmentDescriptor descriptor,
        CopySummary intact,
        long held,
        boolean unfenced,
        List<DiskId> lastFollowers,
        long start) {}

    /**
     * The page.
     *
     * @param deleted the numbers of the segments that the vnode has had it delete
     * @param lowestKept and those below this. It may be that of {@link DeleteCopy#ofTopic}
     * @param last where to go on, or null at the end
     * @param unaudited whether the broker has been lost since it last audited its copies
     */
    public record Copies(
        List<Copy> copies,
        List<Long> deleted,
        long lowestKept,
        @Nullable SegmentId last,
        boolean unaudited) {}
  }

  /** Asks where a replica's copy ends, acknowledged or not. */
  @Tag(160)
  record GetCopyEnd(SegmentId segment) implements DataRequest<GetCopyEnd.End>, BetweenBrokers {
    public record End(long position) {}
  }

  /** Asks which of a replica's copies have been flushed up to these sealed ends. */
  @Tag(137)
  record ConfirmCopies(Map<SegmentId, Long> ends)
      implements DataRequest<ConfirmCopies.Complete>, BetweenBrokers {
    public record Complete(List<SegmentId> segments) {}
  }
}
