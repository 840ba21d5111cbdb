package dev.keel.broker.segment;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.BatchFlags;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.ProducerTable;
import dev.keel.protocol.wire.DataRequest.Produce;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes a segment's appends idempotent: by their sequence numbers, it accepts each record of a
 * producer once and in order.
 */
final class ProducerDeduplicator {
  /**
   * The records of one request that are not stored yet, which may be none, and the numbers of the
   * others.
   */
  record NewRecords(
      int count, long lastSequence, Bytes records, int flags, List<Long> duplicates) {}

  private static final int ROLL_AT_PRODUCERS = 10_000;

  /** Keeps the segment's copy summary small enough to be sealed, however long the roll takes. */
  private static final int MAX_PRODUCERS = 2 * ROLL_AT_PRODUCERS;

  /** A range may remember so many producers that have gone, without being rolled to expire them. */
  private static final int MAX_TRANSIENT_PRODUCERS = 64;

  private static final Failure PRODUCER_STATE_EVICTED =
      Failure.unknown(
          ErrorCode.CONFLICT,
          "So many producers have written to the range since the record was sent that it cannot tell whether it has it.");
  private static final Failure TOO_MANY_NAMED_PRODUCERS =
      Failure.refused(
          ErrorCode.CONFLICT,
          "The range remembers as many named producers as it can: use one of them, or wait until some have been silent for a day.");

  private final KeyRange keys;
  private final ProducerTable inherited;
  private final int maxRecordBytes;
  private final long openedMillis;

  /** Every record of a producer in this range up to this number is stored, here or before. */
  private final Map<ProducerId, Long> accepted = new HashMap<>();

  private int namedProducers;

  /** How many producers are both inherited and accepted. */
  private int continuingProducers;

  ProducerDeduplicator(
      KeyRange keys, ProducerTable inherited, int maxRecordBytes, long openedMillis) {
    this.openedMillis = openedMillis;
    this.keys = keys;
    this.inherited = inherited;
    this.maxRecordBytes = maxRecordBytes;
    this.namedProducers = inherited.namedProducers();
  }

  /**
   * Whether the segment should be rolled: before new producers have to be refused, or so that idle
   * producers expire, which they do only at a seal.
   */
  boolean needsRoll(long nowMillis) {
    int transientProducers = inherited.entries().size() + accepted.size() - 2 * continuingProducers;
    return accepted.size() >= ROLL_AT_PRODUCERS
        || ((transientProducers > MAX_TRANSIENT_PRODUCERS
                || namedProducers >= ProducerTable.MAX_PRODUCERS)
            && nowMillis - openedMillis >= ProducerTable.MAX_AGING_PER_SEGMENT.toMillis());
  }

  /** Accepts or refuses the whole request. The caller must store the new records. */
  Result<NewRecords> accept(Produce request, LoadMeter meter) {
    long last = accepted.getOrDefault(request.producer(), 0L);
    if (request.previous() > last) {
      return Result.refused(ErrorCode.OUT_OF_ORDER, "The producer's previous batch was not taken.");
    }
    if (accepted.size() >= MAX_PRODUCERS && !accepted.containsKey(request.producer())) {
      return Result.refused(ErrorCode.OVERLOADED, "The range has too many new producers at once.");
    }
    if (!inherited.remembersSince(request.triedSince(), request.producer(), keys)) {
      return Result.failed(PRODUCER_STATE_EVICTED);
    }
    boolean newName =
        request.producer().isNamed()
            && last == 0
            && inherited.lastSequenceOf(request.producer()).isEmpty();
    if (newName && namedProducers >= ProducerTable.MAX_PRODUCERS) {
      return Result.failed(TOO_MANY_NAMED_PRODUCERS);
    }
    try {
      Bytes packed = BatchFlags.packed(request.flags(), request.records());
      long[] hashes = validate(request, packed);
      NewRecords newRecords = dropDuplicates(request, packed, hashes, last);
      accepted.put(request.producer(), Math.max(last, request.sequences()[hashes.length - 1]));
      namedProducers += newName ? 1 : 0;
      continuingProducers +=
          last == 0 && inherited.entries().containsKey(request.producer()) ? 1 : 0;
      meter.add(hashes, packed.length());
      return Result.ok(newRecords);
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
      var unused = scanner.headers();
      hashes[i] = scanner.keyHash();
      require(keys.contains(hashes[i]));
    }
    require(!scanner.next());
    return hashes;
  }

  private NewRecords dropDuplicates(Produce request, Bytes packed, long[] hashes, long last) {
    long[] sequences = request.sequences();
    StepFunction before = inherited.lastSequenceOf(request.producer());
    if (sequences[0] > last && (before.isEmpty() || sequences[0] > before.highest())) {
      return new NewRecords(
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
      if (sequences[i] > Math.max(last, before.at(hashes[i]))) {
        packer.addPacked(packed.slice(scanner.start(), scanner.end() - scanner.start()));
        lastFresh = sequences[i];
      } else {
        duplicates.add(sequences[i]);
      }
    }
    return new NewRecords(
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
