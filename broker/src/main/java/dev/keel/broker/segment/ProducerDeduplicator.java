package dev.keel.broker.segment;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.Mark;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.record.BatchFlags;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.wire.DataRequest.Produce;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes a segment's appends idempotent: by their sequence numbers, it accepts each record of a
 * producer once and in order. It knows only this segment: a producer learns from the vnode what the
 * earlier ones hold.
 */
final class ProducerDeduplicator {
  /**
   * The records of one request that are not stored yet, which may be none, and the numbers of the
   * others.
   */
  record NewRecords(
      ProducerId producer,
      int count,
      long lastSequence,
      Bytes records,
      int flags,
      List<Long> duplicates) {}

  private static final int ROLL_AT_PRODUCERS = 10_000;

  /** Keeps the segment's copy summary small enough to be sealed, however long the roll takes. */
  private static final int MAX_PRODUCERS = 2 * ROLL_AT_PRODUCERS;

  /** A segment may remember so many producers that have gone, without being rolled for them. */
  private static final int MAX_IDLE_PRODUCERS = 64;

  private static final long IDLE_MILLIS = Duration.ofHours(1).toMillis();

  /** Keeps the arithmetic on sequence numbers from overflowing. */
  private static final long MAX_SEQUENCE = Long.MAX_VALUE - 1;

  private final KeyRange keys;
  private final int maxRecordBytes;

  /** The highest number that each producer has sent to this segment. */
  private final Map<ProducerId, Long> accepted = new HashMap<>();

  /** The highest {@link NameClaim#floor} under which each name's records were accepted, if any. */
  private final Map<ProducerId, Long> floors = new HashMap<>();

  /** The highest number that has come in each {@link LeaderEpoch#series}. */
  private final Map<ProducerId, Long> leaderEpochs = new HashMap<>();

  /** The producers that have sent since {@link #recentSinceMillis}. */
  private final Set<ProducerId> recent = new HashSet<>();

  private long recentSinceMillis;
  private boolean hasManyIdle;

  ProducerDeduplicator(KeyRange keys, int maxRecordBytes) {
    this.keys = keys;
    this.maxRecordBytes = maxRecordBytes;
  }

  /**
   * Whether the segment should be rolled: before new producers have to be refused, or so that its
   * replicas can forget those that have gone.
   */
  boolean needsRoll(long nowMillis) {
    if (Math.abs(nowMillis - recentSinceMillis) >= IDLE_MILLIS) {
      hasManyIdle = accepted.size() - recent.size() > MAX_IDLE_PRODUCERS;
      recent.clear();
      recentSinceMillis = nowMillis;
    }
    return hasManyIdle || accepted.size() >= ROLL_AT_PRODUCERS;
  }

  /** Accepts or refuses the whole request. The caller must store the new records. */
  Result<NewRecords> accept(Produce request, LoadMeter meter) {
    ProducerId producer = request.storedAs();
    long last = accepted.getOrDefault(producer, 0L);
    if (request.previous() > last) {
      return Result.refused(ErrorCode.OUT_OF_ORDER, "The producer's previous batch was not taken.");
    }
    if (accepted.size() >= MAX_PRODUCERS && last == 0) {
      return Result.refused(ErrorCode.OVERLOADED, "The range has too many new producers at once.");
    }
    try {
      Bytes packed = BatchFlags.packed(request.flags(), request.records());
      long[] hashes = validate(request, packed);
      if (request.sequences()[0] < floors.getOrDefault(producer, 0L)) {
        return Result.failed(NameClaim.NUMBER_PASSED);
      }
      LeaderEpoch epoch = request.leaderEpoch();
      if (epoch != null
          && leaderEpochs.merge(epoch.series(), epoch.number(), Math::max) > epoch.number()) {
        Mark.WRITER_REFUSED_ENDED_LEADER_EPOCH.reach();
        return Result.failed(LeaderEpoch.ENDED);
      }
      accepted.put(producer, Math.max(last, request.sequences()[hashes.length - 1]));
      recent.add(producer);
      if (request.claim() != null && request.claim().floor() > 1) {
        floors.merge(producer, request.claim().floor(), Math::max);
      }
      meter.add(hashes, packed.length());
      return Result.ok(dropDuplicates(producer, request, packed, last));
    } catch (KeelException e) {
      return Result.failed(Failure.of(e));
    }
  }

  /** Stored records reach every reader, so each is validated. Returns the key hashes. */
  private long[] validate(Produce request, Bytes packed) {
    if (request.records().length() > packed.length()) {
      // Reads and flow control count the plain length, and zstd passes over any padding.
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "The batch is longer compressed than plain: send it plain.");
    }
    long[] sequences = request.sequences();
    require(
        sequences.length == 1 || (sequences.length > 1 && packed.length() <= Produce.MAX_BYTES));
    long[] hashes = new long[sequences.length];
    RecordScanner scanner = new RecordScanner(packed);
    for (int i = 0; i < sequences.length; i++) {
      require(scanner.next() && sequences[i] > (i == 0 ? 0 : sequences[i - 1]));
      if (scanner.size() > maxRecordBytes) {
        throw KeelException.refused(
            ErrorCode.TOO_LARGE,
            "A record may hold at most " + maxRecordBytes + " bytes: send a smaller one.");
      }
      hashes[i] = scanner.keyHash();
      require(keys.contains(hashes[i]));
    }
    require(!scanner.next() && sequences[sequences.length - 1] <= MAX_SEQUENCE);
    return hashes;
  }

  private static NewRecords dropDuplicates(
      ProducerId producer, Produce request, Bytes packed, long last) {
    long[] sequences = request.sequences();
    if (sequences[0] > last) {
      return new NewRecords(
          producer,
          sequences.length,
          sequences[sequences.length - 1],
          request.records(),
          request.flags(),
          List.of());
    }
    RecordPacker packer = new RecordPacker(packed.length());
    RecordScanner scanner = new RecordScanner(packed);
    List<Long> duplicates = new ArrayList<>();
    long lastFresh = 0;
    for (int i = 0; scanner.next(); i++) {
      if (sequences[i] > last) {
        packer.addPacked(packed.slice(scanner.start(), scanner.end() - scanner.start()));
        lastFresh = sequences[i];
      } else {
        Mark.WRITER_DROPS_A_DUPLICATE.reach();
        duplicates.add(sequences[i]);
      }
    }
    return new NewRecords(
        producer,
        sequences.length - duplicates.size(),
        lastFresh,
        packer.finish(),
        BatchFlags.NONE,
        duplicates);
  }

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "The batch's records, numbers and range do not fit together.");
    }
  }
}
