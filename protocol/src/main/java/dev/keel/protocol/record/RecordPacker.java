package dev.keel.protocol.record;

import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import java.util.Arrays;
import java.util.Map;

/**
 * Packs records one after another. Each is three fields (key, headers, value), and the headers are
 * fields too, name and text in turn. A field is its length, as a varint, and then its bytes.
 */
public final class RecordPacker {
  private byte[] packed;
  private int size;

  public RecordPacker(int expectedBytes) {
    packed = new byte[expectedBytes];
  }

  /** What counts against the cluster's limit on a record's size. */
  public static long sizeOf(NewRecord record) {
    return (long) record.key().length()
        + record.value().length()
        + packHeaders(record.headers()).length();
  }

  public void add(NewRecord record) {
    field(record.key());
    field(packHeaders(record.headers()));
    field(record.value());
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

  static Bytes packHeaders(Map<String, String> headers) {
    if (headers.isEmpty()) {
      return Bytes.EMPTY;
    }
    RecordPacker packer = new RecordPacker(64);
    headers.forEach(
        (name, text) -> {
          packer.field(Bytes.utf8(name));
          packer.field(Bytes.utf8(text));
        });
    return packer.finish();
  }

  private void field(Bytes bytes) {
    reserve(5);
    int rest = bytes.length();
    for (; rest >= 0x80; rest >>>= 7) {
      packed[size++] = (byte) (rest | 0x80);
    }
    packed[size++] = (byte) rest;
    addPacked(bytes);
  }

  private void reserve(int bytes) {
    if (size + bytes > packed.length) {
      packed = Arrays.copyOf(packed, Math.max(size + bytes, 2 * packed.length));
    }
  }
}
