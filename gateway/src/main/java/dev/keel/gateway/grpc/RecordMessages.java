package dev.keel.gateway.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.keel.client.ReadRecord;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.gateway.api.FetchLimits;
import java.util.List;
import keel.v1.ProduceRequest;

/** Converts records, starts and limits between their messages and the Java client's types. */
final class RecordMessages {
  private RecordMessages() {}

  static List<NewRecord> recordsOf(ProduceRequest request) {
    return request.getRecordsList().stream()
        .map(
            record ->
                new NewRecord(
                    Bytes.wrap(record.getKey().toByteArray()),
                    Bytes.wrap(record.getValue().toByteArray()),
                    record.getHeadersMap()))
        .toList();
  }

  static List<keel.v1.Record> messagesOf(List<ReadRecord> records) {
    return records.stream().map(RecordMessages::messageOf).toList();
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

  private static keel.v1.Record messageOf(ReadRecord record) {
    var message =
        keel.v1.Record.newBuilder()
            .setTopic(record.topic())
            .setId(record.id().toString())
            .setTimestampMs(record.timestampMillis())
            .setKey(wrap(record.key()))
            .setValue(wrap(record.value()));
    if (!record.headers().isEmpty()) {
      message.putAllHeaders(record.headers());
    }
    return message.build();
  }

  private static ByteString wrap(Bytes bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes.array(), bytes.offset(), bytes.length());
  }
}
