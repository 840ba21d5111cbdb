package dev.keel.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Reads a request, and gives up after a number of fields. Kafka's message classes make an object of
 * each element, so a small request of empty elements could otherwise take up much heap and time.
 */
final class BoundedRequestReader extends ByteBufferAccessor {
  private static final int MAX_FIELDS = 1 << 16;
  private static final int HEAP_BYTES_PER_FIELD = 256;

  private int fields;

  BoundedRequestReader(ByteBuffer frame) {
    super(frame);
  }

  /** About how much heap the request and its response take, beyond the frame. */
  long heapBytes() {
    return (long) fields * HEAP_BYTES_PER_FIELD;
  }

  @Override
  public short readShort() {
    count();
    return super.readShort();
  }

  @Override
  public int readInt() {
    count();
    return super.readInt();
  }

  @Override
  public int readUnsignedVarint() {
    count();
    return super.readUnsignedVarint();
  }

  private void count() {
    if (++fields > MAX_FIELDS) {
      throw new InvalidRequestException("The request has too many elements");
    }
  }
}
