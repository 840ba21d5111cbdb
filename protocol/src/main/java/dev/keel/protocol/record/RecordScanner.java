package dev.keel.protocol.record;

import dev.keel.common.Bytes;
import dev.keel.common.Header;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.protocol.keys.KeyRange;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Walks over records that {@link RecordPacker} packed, copying nothing. A record's metadata is
 * parsed only by the methods that need it, which then throw as {@link #next} does.
 */
public final class RecordScanner {
  private final FieldReader fields;
  private int start;
  private Bytes key = Bytes.EMPTY;
  private Bytes packedMetadata = Bytes.EMPTY;
  private @Nullable RecordMetadata metadata;
  private Bytes value = Bytes.EMPTY;

  public RecordScanner(Bytes packed) {
    this.fields = new FieldReader(packed);
  }

  /**
   * Moves to the next record, if there is one.
   *
   * @throws KeelException if the bytes are not packed records
   */
  public boolean next() {
    if (!fields.hasMore()) {
      return false;
    }
    start = fields.position();
    key = fields.field();
    packedMetadata = fields.field();
    metadata = null;
    value = fields.field();
    return true;
  }

  public Bytes key() {
    return key;
  }

  public long keyHash() {
    return KeyRange.hash(key);
  }

  public Bytes value() {
    return value;
  }

  public boolean tombstone() {
    return fields.wasNull();
  }

  public List<Header> headerList() {
    return metadata().headerList();
  }

  public OptionalLong eventTime() {
    return metadata().eventTime();
  }

  /** Any producer can pack one, so it counts only in the batch of a republisher. */
  public @Nullable RecordOrigin origin() {
    return metadata().origin();
  }

  /** This record as it was sent. */
  public NewRecord record() {
    return new NewRecord(key, value, headerList(), tombstone(), eventTime());
  }

  /** The same as {@link RecordPacker#sizeOf}. It validates the metadata. */
  public int size() {
    return key.length() + metadata().packedHeaders().length() + value.length();
  }

  /** Where this record begins in the packed bytes. */
  public int start() {
    return start;
  }

  /** Where this record ends in the packed bytes. */
  public int end() {
    return fields.position();
  }

  private RecordMetadata metadata() {
    if (packedMetadata.length() == 0) {
      return RecordMetadata.NONE;
    }
    if (metadata == null) {
      metadata = RecordMetadata.parse(packedMetadata);
    }
    return metadata;
  }
}
