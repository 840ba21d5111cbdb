package dev.keel.protocol.codec;

import dev.keel.common.Bytes;

/** Reads fields from bytes that nobody vouches for. No length is believed until it is checked. */
public final class WireInput {
  /**
   * About what an element of a list takes once it is decoded, though it may be sent as two bytes.
   */
  private static final int ELEMENT_HEAP_BYTES = 64;

  /** In all the lists of one message of a client. A loop does some work for each. */
  public static final int MAX_CLIENT_ELEMENTS = 1 << 15;

  private static final long MAX_CLIENT_HEAP_BYTES = 16 << 20;

  private final byte[] array;
  private int position;
  private int limit;
  private int depth;
  private int type;
  private final long maxHeapBytes;
  private long heapBytes;
  private long elementsLeft = Long.MAX_VALUE;

  public WireInput(Bytes bytes) {
    this(bytes, Long.MAX_VALUE);
  }

  /** Decoding fails once the lists and arrays in the bytes take more than {@code maxHeapBytes}. */
  public WireInput(Bytes bytes, long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
    this.array = bytes.array();
    this.position = bytes.offset();
    this.limit = bytes.offset() + bytes.length();
  }

  /** What is decoded from these bytes takes bounded memory, however long it is kept. */
  public static WireInput fromClient(Bytes bytes) {
    WireInput input = new WireInput(bytes, MAX_CLIENT_HEAP_BYTES);
    input.elementsLeft = MAX_CLIENT_ELEMENTS;
    return input;
  }

  /** About how much the lists and arrays that were decoded take. */
  public long heapBytes() {
    return heapBytes;
  }

  /** Whether decoding has failed for that reason. */
  public boolean hasTooManyElements() {
    return heapBytes > maxHeapBytes || elementsLeft < 0;
  }

  void chargeElement() {
    elementsLeft--;
    chargeHeap(ELEMENT_HEAP_BYTES);
  }

  void chargeHeap(long bytes) {
    heapBytes += bytes;
    if (hasTooManyElements()) {
      throw new MalformedException("A message has too many elements.");
    }
  }

  public boolean hasMore() {
    return position < limit;
  }

  /** Moves to the next field, whose value must then be read or skipped, and gives its number. */
  public int nextField() {
    long tag = varint();
    int field = (int) (tag >>> WireFormat.TYPE_BITS);
    if (tag >>> Integer.SIZE != 0 || field == 0) {
      throw new MalformedException("A field has an impossible number.");
    }
    type = (int) tag & ((1 << WireFormat.TYPE_BITS) - 1);
    return field;
  }

  long number() {
    expect(WireFormat.VARINT);
    return varint();
  }

  public boolean readBoolean() {
    return number() != 0;
  }

  public int readInt() {
    long number = readLong();
    if (number != (int) number) {
      throw new MalformedException("A number does not fit in 32 bits.");
    }
    return (int) number;
  }

  public long readLong() {
    return WireFormat.unzigzag(number());
  }

  Bytes bytes() {
    int length = length();
    position += length;
    return Bytes.wrap(array, position - length, length);
  }

  /**
   * The same, to be kept. A slice holds on to its whole array, so under a limit on memory one that
   * is less than half of the array is copied.
   */
  Bytes bytesToKeep() {
    Bytes slice = bytes();
    return maxHeapBytes < Long.MAX_VALUE && slice.length() < array.length / 2
        ? Bytes.wrap(slice.toArray())
        : slice;
  }

  /** Confines reading to the inside of this field, until the result is passed to {@link #leave}. */
  int enter() {
    if (++depth > WireFormat.MAX_DEPTH) {
      throw new MalformedException("Messages are nested too deeply.");
    }
    int length = length();
    int outer = limit;
    limit = position + length;
    return outer;
  }

  void leave(int outer) {
    if (hasMore()) {
      throw cutShort();
    }
    depth--;
    limit = outer;
  }

  public void skip() {
    int length =
        switch (type) {
          case WireFormat.FIXED64 -> available(Long.BYTES);
          case WireFormat.FIXED32 -> available(Integer.BYTES);
          case WireFormat.VARINT -> {
            varint();
            yield 0;
          }
          default -> length();
        };
    position += length;
  }

  long varint() {
    return hasMore() && array[position] >= 0 ? array[position++] : longVarint();
  }

  private long longVarint() {
    long number = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      if (!hasMore()) {
        throw cutShort();
      }
      byte next = array[position++];
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return number;
      }
    }
    throw new MalformedException("A number is too long.");
  }

  int varintsLeft() {
    int count = 0;
    for (int i = position; i < limit; i++) {
      count += array[i] >= 0 ? 1 : 0;
    }
    return count;
  }

  private int length() {
    expect(WireFormat.DELIMITED);
    return available(varint());
  }

  private int available(long length) {
    if (length < 0 || length > limit - position) {
      throw cutShort();
    }
    return (int) length;
  }

  private void expect(int expected) {
    if (type != expected) {
      throw new MalformedException("A field is of the wrong type.");
    }
  }

  private static MalformedException cutShort() {
    return new MalformedException("A field is cut short.");
  }
}
