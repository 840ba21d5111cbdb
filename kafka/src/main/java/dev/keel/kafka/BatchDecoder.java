package dev.keel.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.common.Bytes;
import dev.keel.common.Header;
import dev.keel.common.NewRecord;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.segment.RecordHashes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Turns the batches of one produce request into Keel's records, or throws the {@link ApiException}
 * with which to refuse one. Its limits hold for the request's batches together.
 */
final class BatchDecoder {
  private static final int MAX_DECOMPRESSED_BYTES = 16 << 20;
  private static final int MAX_RECORDS_AND_HEADERS = 200_000;
  private static final int HEAP_BYTES_PER_ELEMENT = 300;
  private static final int PRODUCER_ID_OFFSET = 43;

  /** More than Kafka's framing of a record adds to Keel's measure of its size. */
  private static final int FRAMING_BYTES = 1 << 10;

  private final int maxRecordBytes;
  private int decompressedBytesLeft = MAX_DECOMPRESSED_BYTES;
  private int elements;

  BatchDecoder(int maxRecordBytes) {
    this.maxRecordBytes = maxRecordBytes;
  }

  /** Whether the batch's header has a producer's id, whatever is wrong with the rest. */
  static boolean isIdempotent(@Nullable MemoryRecords records) {
    return records != null
        && records.sizeInBytes() >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD
        && records.buffer().get(Records.MAGIC_OFFSET) == RecordBatch.MAGIC_VALUE_V2
        && records.buffer().getLong(PRODUCER_ID_OFFSET) >= 0;
  }

  /**
   * Decodes the one batch for a partition.
   *
   * @param onBadRecord takes the refusal and the index of each record that Keel cannot store.
   *     Unless it throws, the record is left out
   */
  DecodedBatch decode(
      @Nullable MemoryRecords records,
      boolean needsKeys,
      ObjIntConsumer<ApiException> onBadRecord) {
    if (records == null) {
      throw new InvalidRecordException("The request has no records.");
    } else if (OversizedBatch.wasCut(records)) {
      throw new RecordTooLargeException(
          "A request may hold at most 16 MiB, and a record " + maxRecordBytes + " bytes.");
    }
    try {
      return decodeOnlyBatch(records, needsKeys, onBadRecord);
    } catch (ApiException refusal) {
      throw refusal;
    } catch (IOException | RuntimeException malformed) {
      throw new InvalidRecordException("The batch is malformed: " + malformed, malformed);
    }
  }

  private DecodedBatch decodeOnlyBatch(
      MemoryRecords records, boolean needsKeys, ObjIntConsumer<ApiException> onBadRecord)
      throws IOException {
    if (!(records.firstBatch() instanceof DefaultRecordBatch batch)
        || batch.sizeInBytes() != records.sizeInBytes()) {
      throw new InvalidRecordException("Send one batch for a partition, in record format 2.");
    }
    batch.ensureValid();
    if (batch.isTransactional() || batch.isControlBatch()) {
      throw new InvalidRecordException(KafkaRefusals.NO_TRANSACTIONS);
    }
    ByteBuffer body =
        records
            .buffer()
            .slice(
                DefaultRecordBatch.RECORD_BATCH_OVERHEAD,
                batch.sizeInBytes() - DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    long heapBytes = 0;
    if (batch.isCompressed()) {
      int limit = decompressedBytesLeft;
      // A batch that fails has used up the limit, so a request cannot repeat the work.
      decompressedBytesLeft = 0;
      try {
        body = BoundedDecompression.decompress(batch.compressionType(), body, limit);
      } catch (RecordTooLargeException tooLarge) {
        throw limit < MAX_DECOMPRESSED_BYTES ? crowdedOut() : tooLarge;
      }
      decompressedBytesLeft = limit - body.remaining();
      heapBytes = body.remaining();
    }
    int uncompressedBytes = body.remaining();
    int elementsBefore = elements;
    List<NewRecord> decoded = new ArrayList<>();
    List<Long> fingerprints = new ArrayList<>();
    HashStream64 contents = Hashing.xxh3_64().hashStream();
    var digest = new RecordDigest();
    IntStream.Builder hashes = IntStream.builder();
    boolean ofAll = DecodedBatch.beginsLaterEpoch(batch.producerEpoch(), batch.baseSequence());
    int count = 0;
    for (; body.hasRemaining(); count++) {
      ByteBuffer framed = takeRecord(body);
      NewRecord read;
      try {
        read = readRecord(framed, batch.baseTimestamp(), needsKeys);
      } catch (ApiException refusal) {
        onBadRecord.accept(refusal, count);
        charge(1, elementsBefore > 0);
        continue;
      }
      charge(1 + read.headerList().size(), elementsBefore > 0);
      decoded.add(read);
      long hash = digest.contentsOf(read);
      contents.putLong(hash);
      hashes.add((int) hash);
      if (ofAll || !body.hasRemaining()) {
        fingerprints.add(digest.fingerprintOf(read));
      }
    }
    if (count == 0
        || count != batch.countOrNull()
        || (batch.hasProducerId() && (batch.baseSequence() < 0 || batch.producerEpoch() < 0))) {
      throw new InvalidRecordException("The batch's header does not fit its records.");
    }
    heapBytes += (long) (elements - elementsBefore) * HEAP_BYTES_PER_ELEMENT;
    return new DecodedBatch(
        batch.producerId(),
        batch.producerEpoch(),
        batch.partitionLeaderEpoch(),
        batch.baseSequence(),
        decoded,
        fingerprints,
        contents.getAsLong(),
        RecordHashes.of(hashes.build().toArray()),
        uncompressedBytes,
        heapBytes);
  }

  private void charge(int recordsAndHeaders, boolean afterOtherBatches) {
    elements += recordsAndHeaders;
    if (elements > MAX_RECORDS_AND_HEADERS) {
      throw afterOtherBatches
          ? crowdedOut()
          : new RecordTooLargeException(
              "A request may hold " + MAX_RECORDS_AND_HEADERS + " records and headers.");
    }
  }

  /** The next record, with its length. */
  private ByteBuffer takeRecord(ByteBuffer body) {
    int start = body.position();
    int length = ByteUtils.readVarint(body);
    if (length < 0 || length > body.remaining()) {
      requireWithinLimit(length);
      throw new InvalidRecordException("A record's length does not fit its batch.");
    }
    return body.position(body.position() + length).slice(start, body.position() - start);
  }

  private NewRecord readRecord(ByteBuffer framed, long baseTimestamp, boolean needsKey) {
    requireWithinLimit(framed.remaining() - FRAMING_BYTES);
    DefaultRecord read = DefaultRecord.readFrom(framed.duplicate(), 0, baseTimestamp, 0, null);
    if (needsKey && read.keySize() <= 0) {
      // Producers spread such records over the partitions, and Keel would store them as one key.
      throw new InvalidRecordException(
          "A record needs a key to keep its order, since this topic shows several partitions.");
    }
    if (read.headers().length > NewRecord.MAX_HEADERS) {
      throw new InvalidRecordException(
          "A record may have at most " + NewRecord.MAX_HEADERS + " headers.");
    }
    if (read.headers().length > 0) {
      requireTextNames(framed);
    }
    NewRecord record =
        new NewRecord(
            bytesOf(read.key()),
            bytesOf(read.value()),
            headersOf(read),
            !read.hasValue(),
            read.timestamp() == RecordBatch.NO_TIMESTAMP
                ? OptionalLong.empty()
                : OptionalLong.of(read.timestamp()));
    requireWithinLimit(RecordPacker.sizeOf(record));
    return record;
  }

  /**
   * Producers retry this. The first batch of a request has the whole limits, so one gets through.
   */
  private static ApiException crowdedOut() {
    return new NotEnoughReplicasException(
        "The request's other batches have used up its limits: send this one again.");
  }

  private void requireWithinLimit(long recordBytes) {
    if (recordBytes > maxRecordBytes) {
      throw new RecordTooLargeException(
          "A record may hold at most " + maxRecordBytes + " bytes, before compression.");
    }
  }

  /** Kafka's parser has accepted the record, but replaces what is not UTF-8 in a header's name. */
  private static void requireTextNames(ByteBuffer record) {
    ByteUtils.readVarint(record); // Its length,
    record.get(); // attributes,
    ByteUtils.readVarlong(record); // timestamp,
    ByteUtils.readVarint(record); // offset,
    takeField(record); // key,
    takeField(record); // and value.
    for (int left = ByteUtils.readVarint(record); left > 0; left--) {
      try {
        UTF_8.newDecoder().decode(takeField(record));
      } catch (CharacterCodingException binary) {
        throw new InvalidRecordException("A header's name must be text, in UTF-8.", binary);
      }
      takeField(record);
    }
  }

  private static ByteBuffer takeField(ByteBuffer record) {
    int length = Math.max(0, ByteUtils.readVarint(record));
    ByteBuffer field = record.slice(record.position(), length);
    record.position(record.position() + length);
    return field;
  }

  private static List<Header> headersOf(DefaultRecord record) {
    if (record.headers().length == 0) {
      return List.of();
    }
    return Stream.of(record.headers())
        .map(
            header ->
                new Header(
                    header.key(), header.value() == null ? null : Bytes.wrap(header.value())))
        .toList();
  }

  private static Bytes bytesOf(@Nullable ByteBuffer field) {
    return field == null
        ? Bytes.EMPTY
        : Bytes.wrap(field.array(), field.arrayOffset() + field.position(), field.remaining());
  }
}
