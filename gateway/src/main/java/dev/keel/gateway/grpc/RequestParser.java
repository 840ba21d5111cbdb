package dev.keel.gateway.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import java.io.IOException;
import keel.v1.ProduceRequest;

/** Parses requests in bounded memory. A parsed message can be fifty times the size of its bytes. */
final class RequestParser {
  private static final int MAX_OTHER_REQUEST_BYTES = 1 << 20;
  private static final int MAX_RECORDS_AND_HEADERS = 100_000;

  private RequestParser() {}

  static <Q extends Message> Q parse(byte[] bytes, Parser<Q> parser) {
    if (bytes.length > MAX_OTHER_REQUEST_BYTES) {
      throw GrpcErrors.MESSAGE_TOO_LARGE.toException();
    }
    try {
      return DiscardUnknownFieldsParser.wrap(parser).parseFrom(bytes);
    } catch (IOException e) {
      throw GrpcErrors.MALFORMED.toException();
    }
  }

  static ProduceRequest parseProduce(byte[] bytes) {
    try {
      if (countRecordsAndHeaders(CodedInputStream.newInstance(bytes)) > MAX_RECORDS_AND_HEADERS) {
        throw KeelException.refused(
            ErrorCode.TOO_LARGE,
            "A request may hold at most 100,000 records and headers: send fewer at a time.");
      }
      return DiscardUnknownFieldsParser.wrap(ProduceRequest.parser()).parseFrom(bytes);
    } catch (IOException e) {
      throw GrpcErrors.MALFORMED.toException();
    }
  }

  private static int countRecordsAndHeaders(CodedInputStream in) throws IOException {
    int count = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (!isMessage(tag, ProduceRequest.RECORDS_FIELD_NUMBER)) {
        in.skipField(tag);
        continue;
      }
      count++;
      int outer = in.pushLimit(in.readRawVarint32());
      for (int field = in.readTag(); field != 0; field = in.readTag()) {
        if (isMessage(field, keel.v1.NewRecord.HEADERS_FIELD_NUMBER)
            || isMessage(field, keel.v1.NewRecord.HEADER_LIST_FIELD_NUMBER)) {
          count++;
        }
        in.skipField(field);
      }
      in.popLimit(outer);
    }
    return count;
  }

  private static boolean isMessage(int tag, int field) {
    return WireFormat.getTagFieldNumber(tag) == field
        && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }
}
