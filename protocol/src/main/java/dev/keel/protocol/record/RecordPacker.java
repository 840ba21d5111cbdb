package dev.keel.protocol.record;

import dev.keel.common.Bytes;
import dev.keel.common.Header;
import dev.keel.common.NewRecord;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs records one after another.
 *
 * <pre>
 * record     = field(key) field(metadata) field(value)
 * metadata   = { field(name) field(value) } [ field(attributes) ]
 * attributes = varint(flags), then the varints of each flag that is set, lowest flag first
 * field(x)   = varint(length of x) x  |  0x80 0x00, which is null
 * </pre>
 *
 * <p>The attributes are the one field of the metadata that has no partner. A record with none has
 * no such field, and pays nothing for them. See journal/record-attributes.md.
 */
public final class RecordPacker {
  /** The flag of the event time, in milliseconds. */
  static final long EVENT_TIME = 1;

  /** The flag of a {@link RecordOrigin}, which is three varints. */
  static final long ORIGIN = 2;

  /** A length of zero in two bytes, which no other field's length takes. */
  private static final Bytes NULL_FIELD = Bytes.wrap(new byte[] {(byte) 0x80, 0});

  private byte[] packed;
  private int size;

  public RecordPacker(int expectedBytes) {
    packed = new byte[expectedBytes];
  }

  /** What counts against the cluster's limit on a record's size. Attributes do not. */
  public static long sizeOf(NewRecord record) {
    return (long) record.key().length()
        + record.value().length()
        + (record.headerList().isEmpty() ? 0 : packHeaders(record.headerList()).size);
  }

  public void add(NewRecord record) {
    add(record, null);
  }

  public void add(NewRecord record, @Nullable RecordOrigin origin) {
    field(record.key());
    field(packMetadata(record, origin));
    field(record.tombstone() ? null : record.value());
  }

  /** Adds records that are packed already. */
  public void addPacked(Bytes records) {
    reserve(records.length());
    System.arraycopy(records.array(), records.offset(), packed, size, records.length());
    size += records.length();
  }

  public Bytes finish() {
    return Bytes.wrap(packed, 0, size);
  }

  private static Bytes packMetadata(NewRecord record, @Nullable RecordOrigin origin) {
    long flags = (record.eventTime().isPresent() ? EVENT_TIME : 0) | (origin != null ? ORIGIN : 0);
    if (record.headerList().isEmpty() && flags == 0) {
      return Bytes.EMPTY;
    }
    RecordPacker metadata = packHeaders(record.headerList());
    if (flags != 0) {
      RecordPacker attributes = new RecordPacker(16);
      attributes.varint(flags);
      record.eventTime().ifPresent(attributes::varint);
      if (origin != null) {
        attributes.varint(origin.producer());
        attributes.varint(origin.sequence());
        attributes.varint(origin.tail());
      }
      metadata.field(attributes.finish());
    }
    return metadata.finish();
  }

  private static RecordPacker packHeaders(List<Header> headers) {
    RecordPacker packer = new RecordPacker(64);
    for (Header header : headers) {
      packer.field(Bytes.utf8(header.name()));
      packer.field(header.value());
    }
    return packer;
  }

  private void field(@Nullable Bytes bytes) {
    if (bytes == null) {
      addPacked(NULL_FIELD);
    } else {
      varint(bytes.length());
      addPacked(bytes);
    }
  }

  private void varint(long value) {
    reserve(1 + (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7);
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      packed[size++] = (byte) (rest | 0x80);
    }
    packed[size++] = (byte) rest;
  }

  private void reserve(int bytes) {
    if (size + bytes > packed.length) {
      packed = Arrays.copyOf(packed, Math.max(size + bytes, 2 * packed.length));
    }
  }
}
