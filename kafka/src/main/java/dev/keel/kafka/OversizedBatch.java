package dev.keel.kafka;

import dev.keel.protocol.cluster.ClusterMap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Cuts a batch down to its header, in a produce request that is too large to hold. The request can
 * then be answered, and its other batches and the requests behind it are not lost.
 */
final class OversizedBatch {
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final int MIN_BYTES = ClusterMap.HIGHEST_MAX_RECORD_BYTES;

  /** From this version on, a length is written as a varint, plus one. */
  private static final short FIRST_FLEXIBLE_VERSION = 9;

  private OversizedBatch() {}

  /**
   * Rewrites the frame with which {@code input} begins, and of which only a part need have come.
   *
   * @return how many bytes of the batch are still to come, or nothing if there is no such batch
   */
  static OptionalInt cut(ByteBuf input) {
    int frameAt = input.readerIndex() + Integer.BYTES;
    int frameLength = input.getInt(input.readerIndex());
    short version = input.getShort(frameAt + Short.BYTES);
    var batch =
        largestBatchIn(
            input.nioBuffer(frameAt, Math.min(frameLength, input.writerIndex() - frameAt)),
            version);
    if (batch.length() <= MIN_BYTES || batch.length() > frameLength - batch.position()) {
      return OptionalInt.empty();
    }
    int start = frameAt + batch.position();
    int end = Math.min(start + batch.length(), input.writerIndex());
    byte[] header = ByteBufUtil.getBytes(input, start, HEADER_BYTES);
    byte[] behind = ByteBufUtil.getBytes(input, end, input.writerIndex() - end);
    if (version >= FIRST_FLEXIBLE_VERSION) {
      input.writerIndex(start - ByteUtils.sizeOfUnsignedVarint(batch.length() + 1));
      input.writeByte(HEADER_BYTES + 1);
    } else {
      input.writerIndex(start - Integer.BYTES).writeInt(HEADER_BYTES);
    }
    int removed = start + batch.length() - input.writeBytes(header).writerIndex();
    input.writeBytes(behind).setInt(input.readerIndex(), frameLength - removed);
    return OptionalInt.of(start + batch.length() - end);
  }

  /** Whether these records are what {@link #cut} leaves. */
  static boolean wasCut(MemoryRecords records) {
    return records.sizeInBytes() == HEADER_BYTES
        && records.buffer().getInt(Records.SIZE_OFFSET) > MIN_BYTES - Records.LOG_OVERHEAD;
  }

  private static BoundedRequestReader.Extent largestBatchIn(ByteBuffer part, short version) {
    var reader = new BoundedRequestReader(part);
    try {
      var unused = new RequestHeaderData(reader, ApiKeys.PRODUCE.requestHeaderVersion(version));
      reader.parse(ApiKeys.PRODUCE, version);
    } catch (RuntimeException incomplete) {
      // The reader has seen the lengths of the batches that begin in this part.
    }
    return reader.largestBatch();
  }
}
