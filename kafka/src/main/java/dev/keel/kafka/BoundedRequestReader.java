package dev.keel.kafka;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ProduceRequest;

/**
 * Reads a request, and gives up after a number of fields. Kafka's message classes make an object of
 * each element, so a small request of empty elements could otherwise take up much heap and time.
 */
final class BoundedRequestReader extends ByteBufferAccessor {
  private static final int MAX_FIELDS = 1 << 16;
  private static final int HEAP_BYTES_PER_FIELD = 256;

  /**
   * It is only ever refused, but its class takes quadratic time if partitions share a hash code.
   */
  private static final int MAX_LIST_OFFSETS_BYTES = 16 << 10;

  /** Where a field lies in the frame. */
  record Extent(int position, int length) {}

  private final Map<String, String> namesByAlias = new HashMap<>();
  private boolean aliasing;
  private int fields;
  private Extent largestBatch = new Extent(0, 0);

  BoundedRequestReader(ByteBuffer frame) {
    super(frame);
  }

  /** About how much heap the request and its response take, beyond the frame. */
  long heapBytes() {
    return (long) fields * HEAP_BYTES_PER_FIELD;
  }

  /** Reads the request that follows the header. See {@link TopicAliases}. */
  AbstractRequest parse(ApiKeys key, short version) {
    if (key == ApiKeys.LIST_OFFSETS && remaining() > MAX_LIST_OFFSETS_BYTES) {
      throw new InvalidRequestException("The request has too many partitions");
    }
    aliasing = key == ApiKeys.PRODUCE;
    AbstractRequest request = AbstractRequest.parseRequest(key, version, this).request;
    if (request instanceof ProduceRequest produce) {
      ProduceRequestData data = produce.data();
      data.setTransactionalId(namesByAlias.get(data.transactionalId()));
      data.topicData().forEach(topic -> topic.setName(namesByAlias.get(topic.name())));
    }
    return request;
  }

  /** Among those that it has begun to read. */
  Extent largestBatch() {
    return largestBatch;
  }

  @Override
  public MemoryRecords readRecords(int length) {
    if (length > largestBatch.length()) {
      largestBatch = new Extent(buffer().position(), length);
    }
    return super.readRecords(length);
  }

  @Override
  public String readString(int length) {
    String text = super.readString(length);
    if (!aliasing) {
      return text;
    }
    String alias = TopicAliases.of(namesByAlias.size());
    namesByAlias.put(alias, text);
    return alias;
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
