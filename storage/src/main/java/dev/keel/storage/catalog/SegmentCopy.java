package dev.keel.storage.catalog;

import dev.keel.common.Bytes;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.SizedBytes;
import dev.keel.storage.format.Varint;
import dev.keel.storage.journal.CopyState;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of this broker's copy of one segment.
 *
 * <p>When a copy is found damaged, its records become the damaged version, and a new version starts
 * empty. Fetches and repairs can still read the intact parts of the damaged version. That is
 * dropped only when the new version reaches the same end, or the copy is marked complete.
 */
public final class SegmentCopy {
  static final Comparator<SegmentCopy> ORDER =
      Comparator.<SegmentCopy>comparingLong(copy -> copy.topic)
          .thenComparingLong(copy -> copy.number);

  // These three are for the CopyTable.
  final long topic;
  final long number;
  @Nullable SegmentCopy next;

  private final LastSequences lastSequences = new LastSequences();
  private CopyState copyState = CopyState.OPEN;
  private CopyVersion current;
  private @Nullable CopyVersion damagedVersion;
  private Bytes descriptor = Bytes.EMPTY;

  SegmentCopy(long topic, long number) {
    this(topic, number, 0);
  }

  SegmentCopy(long topic, long number, int version) {
    this.topic = topic;
    this.number = number;
    this.current = new CopyVersion(version);
  }

  public CopyState copyState() {
    return copyState;
  }

  public Bytes descriptor() {
    return descriptor;
  }

  /** The version that appends go to. */
  public CopyVersion current() {
    return current;
  }

  public Optional<CopyVersion> damagedVersion() {
    return Optional.ofNullable(damagedVersion);
  }

  public Optional<CopyVersion> versionHolding(long position) {
    return current.holds(position)
        ? Optional.of(current)
        : damagedVersion().filter(old -> old.holds(position));
  }

  public CopySummary summary() {
    return new CopySummary(
        current.end(), current.recordBytes(), current.lastTimestampMillis(), lastSequences.toMap());
  }

  SegmentId segment() {
    return new SegmentId(new TopicId(topic), number);
  }

  /** Whether only damage or a deletion is likely to change it. */
  boolean isFinished() {
    return copyState.hasReached(CopyState.COMPLETE) && damagedVersion == null;
  }

  /**
   * Compares with a finished copy of the same segment. A copy never returns to an earlier state.
   */
  boolean isSameAs(SegmentCopy finished) {
    return isFinished()
        && copyState == finished.copyState
        && descriptor.equals(finished.descriptor)
        && current.number() == finished.current.number()
        && current.start() == finished.current.start()
        && current.end() == finished.current.end();
  }

  Stream<CopyVersion> versions() {
    return Stream.concat(Stream.of(current), damagedVersion().stream());
  }

  boolean has(int versionNumber) {
    return copyState != CopyState.DELETED
        && (current.number() == versionNumber
            || (damagedVersion != null && damagedVersion.number() == versionNumber));
  }

  /** Whether a version still has any record before {@code end}. */
  boolean hasBefore(int versionNumber, long end) {
    CopyVersion version =
        damagedVersion != null && damagedVersion.number() == versionNumber
            ? damagedVersion
            : current;
    return has(versionNumber) && version.start() < end;
  }

  /** The position of its first record, or 0 if it has never had one. */
  public long start() {
    return versions().mapToLong(CopyVersion::start).max().orElseThrow();
  }

  void trim(long start, Consumer<CopyVersion> onDead) {
    versions().forEach(version -> version.trim(start, onDead));
    if (damagedVersion != null && damagedVersion.isEmpty()) {
      dropDamagedVersion(onDead);
    }
  }

  void append(BatchHeader batch, AppendCounter counter, Consumer<CopyVersion> onDead) {
    current.append(batch, counter);
    if (!copyState.hasReached(CopyState.COMPLETE)) {
      lastSequences.put(batch.producer(), batch.lastSequence());
    }
    if (damagedVersion != null && current.end() >= damagedVersion.end()) {
      dropDamagedVersion(onDead);
    }
  }

  void describe(Bytes next) {
    descriptor = next;
  }

  void advance(CopyState next) {
    copyState = copyState.hasReached(next) ? copyState : next;
    if (copyState.hasReached(CopyState.COMPLETE)) {
      lastSequences.clear();
    }
  }

  /**
   * If a partly repaired version is damaged in turn, the older damaged version stays, since it
   * reaches further.
   */
  void startNewVersion(Consumer<CopyVersion> onDead) {
    if (damagedVersion == null) {
      damagedVersion = current;
    } else {
      onDead.accept(current);
    }
    current = new CopyVersion(current.number() + 1);
    lastSequences.clear();
    advance(CopyState.FENCED);
  }

  void dropDamagedVersion(Consumer<CopyVersion> onDead) {
    damagedVersion().ifPresent(onDead);
    damagedVersion = null;
  }

  void put(ChunkWriter out) {
    out.putByte(copyState.code());
    current.put(out);
    out.putByte(damagedVersion == null ? 0 : 1);
    damagedVersion().ifPresent(old -> old.put(out));
    lastSequences.writeTo(out);
    Varint.put(out, descriptor.length());
    out.put(ByteBuffer.wrap(descriptor.array()), descriptor.offset(), descriptor.length());
  }

  static SegmentCopy get(long topic, long number, ByteBuffer in) {
    SegmentCopy copy = new SegmentCopy(topic, number);
    copy.advance(CopyState.ofCode(in.get()));
    copy.current = CopyVersion.get(in);
    copy.damagedVersion = in.get() == 0 ? null : CopyVersion.get(in);
    copy.lastSequences.readFrom(in);
    copy.descriptor = SizedBytes.get(in, Varint.getInt(in));
    return copy;
  }
}
