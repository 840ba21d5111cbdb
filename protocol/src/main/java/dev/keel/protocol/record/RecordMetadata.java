package dev.keel.protocol.record;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Header;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The middle field of a packed record, validated: its headers, still packed, and its attributes.
 */
record RecordMetadata(
    Bytes packedHeaders, int headerCount, OptionalLong eventTime, @Nullable RecordOrigin origin) {
  static final RecordMetadata NONE = new RecordMetadata(Bytes.EMPTY, 0, OptionalLong.empty(), null);

  static RecordMetadata parse(Bytes packed) {
    FieldReader fields = new FieldReader(packed);
    int count = 0;
    while (fields.hasMore()) {
      int headerBytes = fields.position();
      Bytes nameOrAttributes = fields.field();
      if (!fields.hasMore()) {
        return withAttributes(packed.slice(0, headerBytes), count, nameOrAttributes);
      }
      if (++count > NewRecord.MAX_HEADERS) {
        throw KeelException.refused(ErrorCode.TOO_LARGE, "A record has too many headers.");
      }
      fields.field();
    }
    return new RecordMetadata(packed, count, OptionalLong.empty(), null);
  }

  List<Header> headerList() {
    if (headerCount == 0) {
      return List.of();
    }
    Header[] headers = new Header[headerCount];
    FieldReader fields = new FieldReader(packedHeaders);
    for (int i = 0; i < headerCount; i++) {
      String name = fields.field().toUtf8();
      Bytes value = fields.field();
      headers[i] = new Header(name, fields.wasNull() ? null : value);
    }
    return List.of(headers);
  }

  private static RecordMetadata withAttributes(Bytes packedHeaders, int count, Bytes packed) {
    FieldReader attributes = new FieldReader(packed);
    long flags = attributes.varint();
    if ((flags & ~(RecordPacker.EVENT_TIME | RecordPacker.ORIGIN)) != 0) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST,
          "A record has an attribute that this version of Keel does not know.");
    }
    OptionalLong eventTime =
        (flags & RecordPacker.EVENT_TIME) == 0
            ? OptionalLong.empty()
            : OptionalLong.of(attributes.varint());
    RecordOrigin origin =
        (flags & RecordPacker.ORIGIN) == 0
            ? null
            : new RecordOrigin(attributes.varint(), attributes.varint(), attributes.varint());
    // Attributes do not count in a record's size, so padding would evade its limit.
    if (attributes.hasMore()) {
      throw FieldReader.malformed();
    }
    return new RecordMetadata(packedHeaders, count, eventTime, origin);
  }
}
