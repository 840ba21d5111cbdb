package dev.keel.gateway.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.keel.client.ReadRecord;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.Header;
import dev.keel.common.NewRecord;
import dev.keel.gateway.api.FetchLimits;
import dev.keel.gateway.api.PublishRequest;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import keel.v1.ProduceRequest;

/** Converts records, starts and limits between their messages and the Java client's types. */
final class RecordMessages {
  private RecordMessages() {}

  static List<NewRecord> recordsOf(ProduceRequest request) {
    return IntStream.range(0, request.getRecordsCount())
        .mapToObj(index -> recordOf(request.getRecords(index), index))
        .toList();
  }

  static List<keel.v1.Record> messagesOf(List<ReadRecord> records, boolean headerListOnly) {
    return records.stream().map(record -> messageOf(record, headerListOnly)).toList();
  }

  static Start startOf(String text) {
    return text.isEmpty() ? Start.EARLIEST : Start.parse(text);
  }

  static FetchLimits limitsOf(int maxRecords, int waitMillis, boolean skipExpired) {
    return FetchLimits.clamped(
        maxRecords == 0 ? FetchLimits.DEFAULT_RECORDS : Integer.toUnsignedLong(maxRecords),
        Integer.toUnsignedLong(waitMillis),
        skipExpired);
  }

  private static NewRecord recordOf(keel.v1.NewRecord message, int index) {
    if (message.getTombstone() && !message.getValue().isEmpty()) {
      throw GrpcErrors.badRequest(
          "'records[%d].tombstone' says that there is no value: leave out one of the two."
              .formatted(index));
    }
    List<Header> listed =
        message.getHeaderListCount() == 0
            ? List.of()
            : message.getHeaderListList().stream().map(RecordMessages::headerOf).toList();
    return new NewRecord(
        bytesOf(message.getKey()),
        bytesOf(message.getValue()),
        PublishRequest.headersOf(
            message.getHeadersMap(), listed, field -> "records[" + index + "]." + field),
        message.getTombstone(),
        message.hasEventTime() ? OptionalLong.of(message.getEventTime()) : OptionalLong.empty());
  }

  private static Header headerOf(keel.v1.Header message) {
    return new Header(message.getName(), message.hasValue() ? bytesOf(message.getValue()) : null);
  }

  private static Bytes bytesOf(ByteString bytes) {
    return Bytes.wrap(bytes.toByteArray());
  }

  private static keel.v1.Record messageOf(ReadRecord record, boolean headerListOnly) {
    var message =
        keel.v1.Record.newBuilder()
            .setTopic(record.topic())
            .setId(record.id().toString())
            .setTimestampMs(record.timestampMillis())
            .setKey(wrap(record.key()))
            .setValue(wrap(record.value()))
            .setTombstone(record.tombstone());
    record.eventTime().ifPresent(message::setEventTime);
    Map<String, String> texts = headerListOnly ? Map.of() : record.headers();
    if (!texts.isEmpty()) {
      message.putAllHeaders(texts);
    }
    if (texts.size() < record.headerList().size()) {
      for (Header header : record.headerList()) {
        var listed = keel.v1.Header.newBuilder().setName(header.name());
        Bytes value = header.value();
        message.addHeaderList(value == null ? listed : listed.setValue(wrap(value)));
      }
    }
    return message.build();
  }

  private static ByteString wrap(Bytes bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes.array(), bytes.offset(), bytes.length());
  }
}
