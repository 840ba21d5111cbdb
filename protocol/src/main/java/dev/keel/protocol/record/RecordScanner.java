package dev.keel.protocol.record;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.protocol.keys.KeyRange;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** Walks over records that {@link RecordPacker} packed, copying nothing. */
public final class RecordScanner {
  private final Bytes packed;
  private int start;
  private int end;
  private Bytes key = Bytes.EMPTY;
  private Bytes headers = Bytes.EMPTY;
  private Bytes value = Bytes.EMPTY;

  public RecordScanner(Bytes packed) {
    this.packed = packed;
  }

  /**
   * Moves to the next record, if there is one.
   *
   * @throws KeelException if the bytes are not packed records
   */
  public boolean next() {
    if (end == packed.length()) {
      return false;
    }
    start = end;
    key = field();
    headers = field();
    value = field();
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

  /** Unpacks this record's headers, with the same exception as {@link #next}. */
  public Map<String, String> headers() {
    if (headers.length() == 0) {
      return Map.of();
    }
    Map<String, String> unpacked = new LinkedHashMap<>();
    RecordScanner fields = new RecordScanner(headers);
    for (int count = 1; fields.end < headers.length(); count++) {
      if (count > NewRecord.MAX_HEADERS) {
        throw KeelException.refused(ErrorCode.TOO_LARGE, "A record has too many headers.");
      }
      unpacked.put(fields.field().toUtf8(), fields.field().toUtf8());
    }
    return Collections.unmodifiableMap(unpacked);
  }

  /** The same as {@link RecordPacker#sizeOf}. */
  public int size() {
    return key.length() + headers.length() + value.length();
  }

  /** Where this record begins in the packed bytes. */
  public int start() {
    return start;
  }

  /** Where this record ends in the packed bytes. */
  public int end() {
    return end;
  }

  private Bytes field() {
    int length = 0;
    for (int shift = 0; shift < 28 && end < packed.length(); shift += 7) {
      byte part = packed.array()[packed.offset() + end++];
      length |= (part & 0x7f) << shift;
      if (part >= 0) {
        if (length > packed.length() - end) {
          break;
        }
        end += length;
        return packed.slice(end - length, length);
      }
    }
    throw KeelException.refused(ErrorCode.BAD_REQUEST, "The records are not packed properly.");
  }
}
