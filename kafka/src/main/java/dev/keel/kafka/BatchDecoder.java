package dev.keel.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.segment.RecordHashes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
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

  /** More than Kafka's framing of a record adds to Keel's measure of its size. */
  private static final int FRAMING_BYTES = 1 << 10;

  /** A producer timestamps a record once, so that tells a resend from an equal record. */
  private record TimedRecord(NewRecord record, long timestamp) {
    long fingerprint() {
      return addTo(Hashing.xxh3_64().hashStream().putLong(timestamp)).getAsLong();
    }

    HashStream64 addTo(HashStream64 hash) {
      for (Bytes field : List.of(record.key(), record.value())) {
        hash.putBytes(field.array(), field.offset(), field.length()).putInt(field.length());
      }
      new TreeMap<>(record.headers())
          .forEach((name, value) -> hash.putString(name).putString(value));
      return hash.putInt(record.headers().size());
    }
  }

  private final int maxRecordBytes;
  private int decompressedBytesLeft = MAX_DECOMPRESSED_BYTES;
  private int elements;

  BatchDecoder(int maxRecordBytes) {
    this.maxRecordBytes = maxRecordBytes;
  }

  DecodedBatch decode(@Nullable MemoryRecords records) {
    if (records == null) {
      throw new InvalidRecordException("The request has no records.");
    }
    try {
      return decodeOnlyBatch(records);
    } catch (ApiException refusal) {
      throw refusal;
    } catch (IOException | RuntimeException malformed) {
      throw new InvalidRecordException("The batch is malformed: " + malformed, malformed);
    }
  }

  private DecodedBatch decodeOnlyBatch(MemoryRecords records) throws IOException {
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
    HashStream64 ofRecord = Hashing.xxh3_64().hashStream();
    IntStream.Builder hashes = IntStream.builder();
    boolean ofAll = DecodedBatch.beginsLaterEpoch(batch.producerEpoch(), batch.baseSequence());
    while (body.hasRemaining()) {
      TimedRecord read = readRecord(body, batch.baseTimestamp(), elementsBefore > 0);
      decoded.add(read.record());
      long hash = read.addTo(ofRecord.reset()).getAsLong();
      contents.putLong(hash);
      hashes.add((int) hash);
      if (ofAll || !body.hasRemaining()) {
        fingerprints.add(read.fingerprint());
      }
    }
    if (decoded.isEmpty()
        || decoded.size() != batch.countOrNull()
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

  private TimedRecord readRecord(ByteBuffer body, long baseTimestamp, boolean afterOtherBatches) {
    int start = body.position();
    requireWithinLimit(ByteUtils.readVarint(body) - (long) FRAMING_BYTES);
    DefaultRecord read = DefaultRecord.readFrom(body.position(start), 0, baseTimestamp, 0, null);
    elements += 1 + read.headers().length;
    if (elements > MAX_RECORDS_AND_HEADERS) {
      throw afterOtherBatches
          ? crowdedOut()
          : new RecordTooLargeException(
              "A request may hold " + MAX_RECORDS_AND_HEADERS + " records and headers.");
    }
    if (read.headers().length > NewRecord.MAX_HEADERS) {
      throw new InvalidRecordException(
          "A record may have at most " + NewRecord.MAX_HEADERS + " headers.");
    }
    if (read.headers().length > 0) {
      requireTextNames(body.slice(start, body.position() - start));
    }
    NewRecord record =
        new NewRecord(bytesOf(read.key()), bytesOf(read.value()), textOf(read.headers()));
    requireWithinLimit(RecordPacker.sizeOf(record));
    return new TimedRecord(record, read.timestamp());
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
      throw new RecordTooLargeException("A record may hold at most " + maxRecordBytes + " bytes.");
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

  /** Keel's headers are text with distinct names. Others are refused, and never altered. */
  private static Map<String, String> textOf(Header[] headers) {
    if (headers.length == 0) {
      return Map.of();
    }
    Map<String, String> text = new LinkedHashMap<>();
    for (Header header : headers) {
      byte[] value = header.value() == null ? new byte[0] : header.value();
      try {
        if (text.put(header.key(), UTF_8.newDecoder().decode(ByteBuffer.wrap(value)).toString())
            != null) {
          throw new InvalidRecordException("A record's headers must have different names.");
        }
      } catch (CharacterCodingException binary) {
        throw new InvalidRecordException("A header's value must be text, in UTF-8.", binary);
      }
    }
    return text;
  }

  private static Bytes bytesOf(@Nullable ByteBuffer field) {
    return field == null
        ? Bytes.EMPTY
        : Bytes.wrap(field.array(), field.arrayOffset() + field.position(), field.remaining());
  }
}
